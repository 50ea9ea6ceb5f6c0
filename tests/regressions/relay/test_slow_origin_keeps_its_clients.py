"""H240: an origin that answers late, but never falls silent for long, keeps its clients.

Trigger: the first of three origins, which has all clients, is starved, loses packets, or has a slow or hanging disk.
Expected: its kept-alive connections and its download move, no request fails, `status` names it, and it gets
clients again once it has recovered. Got: it kept them all, and `status` had no problem.
H242 is open: a lossy link that falls silent before its edge has a verdict closes connections. --after-verdict
does not count those, so that the rest stays tested.
--control expects the opposite without a fault.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import BackgroundLoad, SlowDownload
from regressions.support.slow_origins import FAULTS, install_slow_disk, list_slow_members
from regressions.support.waiting import wait_until

SETTINGS = ["concentrate_load=true", "workers=4", "tagging.min_takeover_size=8MiB", "tagging.outage_reserve=0s"]


@pytest.mark.bug("H240", "--starvation")
@pytest.mark.bug("H242", "--packet-loss", xfail=True, strict=False)
@pytest.mark.bug("H240", "--packet-loss", "--after-verdict")
@pytest.mark.bug("H240", "--slow-disk")
@pytest.mark.bug("H240", "--hanging-disk")
def test_slow_origin_keeps_its_clients():
    [fault_name] = [name for name in FAULTS if f"--{name}" in ARGUMENTS]
    files, image = {f"/{index}": create_content(index, 20_000) for index in range(8)}, create_content("image", 48 * MIB)

    def count_connections():
        return cluster.sum_metrics(origin, "origin_open_connections")

    def count_verdicts(edge):
        return cluster.sum_metrics(edge, f"slow_origin_verdicts.*{origin['name']}")

    def list_slow_origins():
        return list_slow_members(cluster, "slow_origin")

    with Cluster(origin_count=3, edge_count=2, origin_settings=SETTINGS, edge_settings=["relay.workers=1"]) as cluster:
        origin, early_close_count = cluster.origins[0], 0
        if fault_name.endswith("disk"):
            install_slow_disk(cluster, origin)
        cluster.publish_files({**files, "/image": image})
        # A drain closes the idle connections of clients that repeat requests (H805), which this load does not.
        load = BackgroundLoad(cluster, cluster.edges, files, interval=0.02, range_fraction=0, is_wget=True)
        require_condition(wait_until(lambda: count_connections() >= 7, 60), "the first origin has the clients")
        download = SlowDownload(cluster, cluster.edges[0], "/image", image)
        if IS_CONTROL:
            time.sleep(10)
            assert count_connections() > 0 and list_slow_origins() == []
        else:
            with FAULTS[fault_name](cluster, origin):
                assert wait_until(lambda: all(count_verdicts(edge) for edge in cluster.edges), 60), "no verdict"
                # Three lost retransmissions in a row cannot be told from a partition until then.
                if "--after-verdict" in ARGUMENTS:
                    early_close_count = sum(cluster.sum_metrics(edge, "failover_closes") for edge in cluster.edges)
                assert wait_until(lambda: count_connections() == 0, 60), "the slow origin keeps connections"
                assert wait_until(lambda: list_slow_origins() == [origin["name"]], 60)
        assert download.finish_download() == "ok"
        assert wait_until(lambda: count_connections() > 0 and not list_slow_origins(), 60), "clients do not return"
        outcomes, _ = load.stop_load()
    assert outcomes.pop("ok") and all(name.endswith("Error") for name in outcomes), f"outcomes: {outcomes}"
    assert sum(outcomes.values()) <= early_close_count, f"outcomes: {outcomes}"
