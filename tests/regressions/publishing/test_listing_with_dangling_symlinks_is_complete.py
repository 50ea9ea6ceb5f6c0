"""PUB-24: a listing whose dangling symlinks fill whole slices is complete.

Trigger: 100 symlinks to one looping symlink of 4 kB sort between two files.
Expected: the listing names both files, as in release 0.3.0, which had no empty slices.
--control makes the looping symlink a short dangling one.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


@pytest.mark.bug("X4")
def test_listing_with_dangling_symlinks_is_complete():
    with Cluster() as cluster:
        directory = cluster.directory / "source"
        write_files(directory, {"a-file": b"a", "z-file": b"z", "d/file": b"d"})
        (directory / "l").symlink_to("absent" if IS_CONTROL else "d/../" * 818 + "l")
        for index in range(100):
            (directory / f"m{index}").symlink_to("l")
        run_checked(cluster, "publish", directory, "--prefix", "/tenant")
        status, _, body = get_response(cluster, "/tenant/", timeout=60)
    is_complete = status == 200 and b"a-file" in body and b"z-file" in body and b'"m1"' not in body
    assert is_complete, f"status {status}; the listing is complete: {is_complete}"
