"""PUB-15: edges delete taken-down content within about 5 s.

Trigger: an edge has no free file descriptor (EMFILE) for 8 s, during which it learns of a takedown.
Expected: it erases the content once descriptors are available again.
Got: it drops the record from its index, ignores the failed open(2), and the content stays in its cache pack.
"""

import time
from pathlib import Path

from fault_cluster import IS_CONTROL, FaultCluster, wait_until
from harness import create_content, log_line, report_result, require_condition

DELETION_TIMEOUT = 40

with FaultCluster() as cluster:
    edge, content = cluster.edges[0], create_content("leak", 100_000)

    def list_copies():
        return [
            path.name for path in Path(edge["config"]).parent.rglob("*.pack") if content[:4096] in path.read_bytes()
        ]

    cluster.publish_files({"/leak": content})
    require_condition(
        cluster.fetch_path("/leak") == (200, content) and wait_until(list_copies, 10), "the edge did not cache /leak"
    )
    # The edge has then opened the connection on which it polls for takedowns.
    time.sleep(12)
    with cluster.lower_soft_limit([] if IS_CONTROL else [edge], "nofile", 3):
        result = cluster.run_command("takedown", "--yes", "/leak")
        require_condition(result.returncode == 0, result.output)
        time.sleep(8)
    is_deleted = wait_until(lambda: not list_copies(), DELETION_TIMEOUT)
    copies = list_copies()
    log_line("/leak:", cluster.fetch_path("/leak")[0], "/ready:", cluster.get_readiness(edge))
report_result(
    is_deleted,
    "the edge erased the content"
    if is_deleted
    else f"the content is still in {copies} {DELETION_TIMEOUT} s after the fault",
)
