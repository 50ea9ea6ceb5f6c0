"""PUB-12: an immutable path that was a symlink gets other content after its removal, without --replace-immutable.

--control publishes the path as a regular file.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("B19")
def test_immutable_symlink_gets_other_content(cluster):
    source = cluster.directory / "source"
    write_files(source, {"pool/a.deb": b"first"})
    path = source / "pool/b.deb"
    path.write_bytes(b"first") if IS_CONTROL else path.symlink_to("a.deb")
    run_checked(cluster, "publish", source, "--immutable", "/pool")
    run_checked(cluster, "remove", "/pool/b.deb")
    path.unlink()
    path.write_bytes(b"second")
    exit_code = cluster.run_command("publish", source).returncode
    status, _, body = fetch_when_available(cluster, "/pool/b.deb")
    assert body != b"second", (
        f"the publish of other content exited with {exit_code}; the path answers {status} {body[:13]}"
    )
