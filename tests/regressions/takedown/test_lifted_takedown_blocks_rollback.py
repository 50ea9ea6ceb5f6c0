"""PUB-13, PUB-14: after `takedown --lift`, an archive cannot be rolled back to a generation that has that file.

Trigger: one file is taken down, and the origin deletes it. A bad publish omits it. The takedown is lifted; the operator rolls back.
Expected: the retained tree is restored, and that one path gets 503. Got: exit 1 after 20 s, "cannot fetch 1 blobs"; the bad index stays.

--control lifts the takedown after the rollback.
"""

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import get_generation, run_checked, run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("H26")
def test_lifted_takedown_blocks_rollback():
    with ConsensusCluster() as cluster:
        content = create_content(1, MIB)
        cluster.publish_files({"disputed.deb": content, "InRelease": b"good"}, "--prefix", "/debian")
        generation = get_generation(cluster)
        run_checked(cluster, "takedown", "/debian/disputed.deb")
        require_condition(
            wait_until(lambda: not get_blob_path(cluster.origins[0], content).exists(), 10),
            "the content was not deleted",
        )
        cluster.publish_files({"InRelease": b"bad"}, "--prefix", "/debian", "--delete")
        if not IS_CONTROL:
            run_checked(cluster, "takedown", "--lift", blake3.blake3(content).hexdigest())
        result, body = (
            run_logged(cluster, "rollback", generation, "--prefix", "/debian"),
            cluster.fetch_path("/debian/InRelease")[1],
        )
        if IS_CONTROL:
            run_checked(cluster, "takedown", "--lift", blake3.blake3(content).hexdigest())
    assert body == b"good", f"rollback exited {result.returncode}, and InRelease is {body!r}"
