"""PUB-7 and PUB-21: the publisher rewrites a symlink that passes through another symlink, so the site serves an old file.

Trigger: /releases/1.0 is an archive with `newest.iso -> ../latest/image.iso`, and is published while `latest -> 1.0`.
Later, /releases/2.0 is published and a publish of /releases moves `latest` to it.
Expected: /releases/1.0/newest.iso has the content of 2.0, as on disk. Got: that of 1.0; the catalog has `newest.iso -> image.iso`.
--control creates `latest` only after /releases/1.0 is published.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


@pytest.mark.bug("W9")
def test_symlink_through_moving_symlink_is_frozen(cluster):
    releases = cluster.directory / "mirror/releases"

    def set_latest(version):
        (releases / "latest").unlink(missing_ok=True)
        (releases / "latest").symlink_to(version)

    for version in ("1.0", "2.0"):
        write_files(releases / version, {"image.iso": b"image " + version.encode()})
        (releases / version / "newest.iso").symlink_to("../latest/image.iso")
        if not IS_CONTROL:
            set_latest(version)
        run_checked(cluster, "publish", releases / version, "--prefix", f"/releases/{version}")
        set_latest(version)
        run_checked(cluster, "publish", releases, "--prefix", "/releases", "--exclude", "/*/")
    run_checked(cluster, "ls", "/releases/1.0/newest.iso")
    require_condition(get_response(cluster, "/releases/latest/image.iso")[2] == b"image 2.0", "`latest` has not moved")
    expected, actual = (
        (releases / "1.0/newest.iso").read_bytes(),
        get_response(cluster, "/releases/1.0/newest.iso")[2],
    )
    assert actual == expected, f"/releases/1.0/newest.iso is {expected} on disk and {actual} on the site"
