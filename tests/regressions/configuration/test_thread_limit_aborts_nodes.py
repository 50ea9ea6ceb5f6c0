"""AVL-7: "No node exits by itself" after a fault.

Trigger: after the nodes' idle blocking threads have ended, no node can create a thread (RLIMIT_NPROC, as systemd's
TasksMax) while clients download uncached files and the catalog changes.
Expected: every node keeps running, and all work once the limit is lifted.
Got: `spawn_blocking` panics, and origins and edges abort.
--control sets no limit.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.fault_cluster import FaultCluster
from regressions.support.waiting import wait_until

IDLE_THREAD_SECONDS = 10


@pytest.mark.bug("X23")
def test_thread_limit_aborts_nodes():
    with FaultCluster(origin_count=3, edge_count=2, is_unprivileged=True) as cluster:
        nodes = cluster.origins + cluster.edges
        files = {f"/package-{index}": create_content(index, (5000, 3 * MIB)[index % 2]) for index in range(8)}
        cluster.publish_files({**files, "/obsolete": b"obsolete"})
        time.sleep(IDLE_THREAD_SECONDS + 3)

        def is_serving():
            return all(
                cluster.fetch_path(path, edge, timeout=5) == (200, content)
                for path, content in files.items()
                for edge in cluster.edges
            )

        with cluster.lower_soft_limit([] if IS_CONTROL else nodes, "nproc", 1):
            log_line("serves at the limit:", is_serving())
            log_line("remove:", cluster.run_command("remove", "/obsolete", "--timeout", "5s").output)
        problems = [f"{node['name']} has exited" for node in nodes if node["process"].poll() is not None]
        problems += [panic for node in nodes for panic in cluster.list_panics(node)[:1]]
        if not problems:
            files["/new"] = b"new"
            cluster.publish_files({"/new": b"new"})
            if not wait_until(is_serving, 30, interval=0.2):
                problems.append("the site does not serve after the limit was lifted")
    assert not problems, "; ".join(problems) or "every node kept running"
