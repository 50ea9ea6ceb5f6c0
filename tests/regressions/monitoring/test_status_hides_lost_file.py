"""OPS-4: one reachable origin without a quorum hides `lost_files`.

Trigger: origin-0 is removed but not yet stopped, so it answers `status` and has no quorum. A file is then published,
lost on all three members, and requested.
Expected: `lost_files` with the path; no reachable origin has the file, and requests get 503.
Got: no `lost_files`, only `missing_blobs` warnings ("These files have one copy less").
With --control, origin-0 is stopped.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import get_cluster_status
from regressions.support.programs import run_curl
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("B9")
def test_status_hides_lost_file():
    with Cluster(origin_count=4) as cluster:
        removed_origin, *members = cluster.origins
        require_condition(
            cluster.run_command("origins remove", removed_origin["name"]).returncode == 0, "the removal failed"
        )
        if IS_CONTROL:
            cluster.kill_node(removed_origin)
        cluster.publish_files({"image": create_content(1, 3 * MIB)})
        time.sleep(2)
        for origin in members:
            for path in list(Path(origin["data_directory"], "blobs").rglob("*")):
                if path.is_file() and path.stat().st_size >= 3 * MIB:
                    path.unlink()
        statuses = {run_curl(cluster, cluster.edges[0], "/image", timeout=10)[1] for _ in range(6)}
        require_condition(statuses == {"503"}, f"the requests got {statuses}")
        measure_wait_time(lambda: get_cluster_status(cluster)["lost_files"]["paths"], 30, interval=1)
        status = get_cluster_status(cluster)
    paths = status["lost_files"]["paths"]
    assert paths == ["/image"], (
        f"lost_files.paths is {paths}; the problems are {sorted({problem['kind'] for problem in status['problems']})}"
    )
