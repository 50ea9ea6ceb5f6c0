"""PUB-25, REP-3: a publish counts copies with flipped bits that no request or scrub has read yet.

Two of three copies are corrupt. The publish exits with 0 and uploads nothing, and the loss of the third loses the file.
In the control, those two copies are deleted instead.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.disks import flip_bit, get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("L734", xfail=True)
def test_publish_counts_corrupt_copies(tmp_path):
    content = create_content("package", MIB)
    write_files(tmp_path, {"package": content})
    with Cluster(3) as cluster:
        run_checked(cluster, "publish", tmp_path)
        paths = [get_blob_path(origin, content) for origin in cluster.origins]
        require_condition(wait_until(lambda: all(path.exists() for path in paths), 30), "an origin lacks the file")
        for path in paths[:2]:
            path.unlink() if IS_CONTROL else flip_bit(path, 100)
        run_checked(cluster, "publish", tmp_path)
        assert sum(path.exists() and path.read_bytes().startswith(content) for path in paths) >= 2
