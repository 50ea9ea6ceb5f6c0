"""PUB-7, HTTP-12: a symlink to a published path is followed.

Trigger: /srv/debian is the only archive, at --prefix /debian. /srv/ftp is a symlink to it, such as its former name, and
dists/stable has the target /srv/ftp/dists/bookworm.
Expected: 200, as with release 0.3.0, or at least a warning. Got: exit 0 without a warning, a symlink to /ftp, and 404.

--require-served does not accept the warning.
--control gives the symlink the target /srv/debian/dists/bookworm.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.programs import run_text_program


@pytest.mark.bug("B42")
@pytest.mark.bug("B42", "--require-served", xfail=True)
def test_symlink_through_sibling_alias_dangles():
    with Cluster() as cluster:
        parent = cluster.directory / "srv"
        write_files(parent, {"debian/dists/bookworm/InRelease": b"release"})
        (parent / "ftp").symlink_to("debian")
        name = "debian" if IS_CONTROL else "ftp"
        (parent / "debian/dists/stable").symlink_to(parent / name / "dists/bookworm")
        result = cluster.run_command("publish", parent / "debian", "--prefix", "/debian")
        url = f"https://localhost:{cluster.edges[0]['port']}/debian/dists/stable/InRelease"
        body = run_text_program("curl", "--noproxy", "*", "-sS", "--cacert", cluster.ca_certificate, url).stdout
    assert body == "release" or ("dists/stable" in result.stderr and "--require-served" not in ARGUMENTS), (
        f"publish exited {result.returncode} with the warnings {result.stderr!r}; the response is {body!r}"
    )
