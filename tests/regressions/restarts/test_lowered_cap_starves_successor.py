"""OPS-3, ADM-2, ADM-3: after a restart that lowers the uplink cap, one running download shuts out all new clients.

Trigger: during a `passthrough` download at 160 Mbit/s, the operator lowers `admission.uplink_megabits_per_second` from the
default to 100, and runs `restart`.
Expected, as in release 0.3.0: new clients get a small file at once.
Got: no handshake completes while the download lasts, although /ready is 200. The replaced process keeps its old cap, and its
reports hold the successor's token bucket below zero.
--control restarts with the same cap.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import start_passthrough_download
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness

OLD_CAP = get_option("--old-cap", 2500)
NEW_CAP = OLD_CAP if IS_CONTROL else get_option("--new-cap", 100)


@pytest.mark.bug("H66")
def test_lowered_cap_starves_successor():
    CONTENT = create_content(1, MIB) * 600

    with Cluster(origin_settings=[f"admission.uplink_megabits_per_second={OLD_CAP}"]) as cluster:
        origin, edge = cluster.origins[0], cluster.edges[0]
        cluster.publish_files({"image": CONTENT})
        download = start_passthrough_download(cluster, "/image", CONTENT)
        cluster.edit_config(origin, r"uplink_megabits_per_second = \d+", f"uplink_megabits_per_second = {NEW_CAP}")
        result = cluster.restart_node(origin)
        require_condition(result.returncode == 0, result.output)
        time.sleep(2)
        download.bytes_per_second, results, deadline = 25_000_000, [], time.monotonic() + 16
        while (start_time := time.monotonic()) < deadline:
            results.append((run_curl(cluster, edge), round(time.monotonic() - start_time, 1)))
            log_line(
                results[-1], f"/ready is {get_readiness(cluster, origin)}, {download.offset // MIB} MiB downloaded"
            )
            time.sleep(1)
    failure_count = sum(outcome != (0, "200") for outcome, _ in results)
    assert failure_count == 0, f"{failure_count} of {len(results)} requests for a small file failed: {results}"
