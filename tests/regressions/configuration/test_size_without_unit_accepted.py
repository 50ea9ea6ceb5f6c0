"""CFG-2: a size without a unit is silently read as bytes.

Trigger: `admission.connection_memory = 4096` on the origin, and `cache.disk_size = 500` on the edge.
Expected: "Sizes and durations are strings with a unit", and an "invalid value stops the node with the file, the key and the cause".
Got: `doctor` exits 0 and both nodes are ready. The origin refuses every client, and the edge writes nothing to its disk.
With --control, the values are "4096 MiB" and "500 GiB".
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_curl
from regressions.support.steering import StubResolver, get_readiness


@pytest.mark.bug("W18")
def test_size_without_unit_accepted(cluster):
    origin, edge, failures = cluster.origins[0], cluster.edges[0], []
    cluster.publish_files({"large": create_content(1, 16 * MIB)})
    for node, table, key, number, unit in [
        (edge, "cache", "disk_size", 500, "GiB"),
        (origin, "admission", "connection_memory", 4096, "MiB"),
    ]:
        line = f'{key} = "{number} {unit}"' if IS_CONTROL else f"{key} = {number}"
        valid_config = Path(node["config"]).read_text()
        cluster.kill_node(node)
        cluster.edit_config(node, rf"\[{table}\]", f"[{table}]\n{line}")
        process = cluster.start_node(node)
        time.sleep(5)
        if process.poll() is None:
            doctor = cluster.run_command("doctor", "--resolver", StubResolver(0, {}).address, config=node["config"])
            downloads = {run_curl(cluster, edge, "/large") for _ in range(3)}
            time.sleep(3)
            disk_bytes = cluster.sum_metrics(edge, "cache_disk_used_bytes")
            log_line(
                f"{line}: doctor exits {doctor.returncode}, /ready {get_readiness(cluster, node)}, curl {downloads}, cache_disk_used_bytes {disk_bytes}"
            )
            if downloads != {(0, "200")} or (node is edge and not disk_bytes):
                failures.append(line)
        cluster.kill_node(node)
        Path(node["config"]).write_text(valid_config)
        cluster.start_node(node)
        cluster.wait_until_ready(node)
    assert not failures, f"values that were accepted and read as bytes: {failures}"
