"""AVL-1: origins that get no CPU time for a moment fail a connection's first request. SIGSTOP replaces the starvation.

`--control` leaves the pauses out.
"""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import find_serving_origin
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.http_client import open_connection
from regressions.support.waiting import wait_until

CONNECTION_METRIC = "origin_(open_)?connections$"
MAX_PAUSE_SECONDS = 8


def pause_origin(cluster: ConsensusCluster, origin: dict[str, Any]) -> None:
    """Returns when every thread has stopped. On a busy machine, one can answer a request after SIGSTOP was sent."""

    def has_stopped() -> bool:
        paths = (path for pid in cluster.list_pids(origin) for path in Path(f"/proc/{pid}/task").glob("*/stat"))
        try:
            return all(path.read_text().rsplit(")", 1)[1].split()[0] == "T" for path in paths)
        except (FileNotFoundError, ProcessLookupError):
            return False

    cluster.signal_node(origin, signal.SIGSTOP)
    require_condition(wait_until(has_stopped, 30, interval=0.005), f"{origin['name']} has not stopped")


@pytest.mark.bug("H480", xfail=True)
def test_paused_origin_loses_first_request() -> None:
    """Trigger: one of three origins pauses for over `relay.silence_timeout` between a handshake and its request.

    Expected: 200 after the pause. Got: the edge closes the connection without a response.
    """
    with ConsensusCluster(3, 1, origin_settings=["workers=1"], edge_settings=["relay.workers=1"]) as cluster:
        (edge,) = cluster.edges
        require_condition(
            wait_until(lambda: not any(cluster.sum_metrics(node, CONNECTION_METRIC) for node in cluster.origins), 30),
            "an origin has a connection before the client's",
        )
        connection = open_connection(cluster)
        connection.connect()
        require_condition(
            wait_until(lambda: any(cluster.sum_metrics(node, CONNECTION_METRIC) for node in cluster.origins), 30),
            "no origin reports the client's connection",
        )
        origin = find_serving_origin(cluster)
        if not IS_CONTROL:
            pause_origin(cluster, origin)
        connection.request("GET", "/hello.txt")
        if not IS_CONTROL:
            wait_until(lambda: cluster.sum_metrics(edge, "failover_closes"), MAX_PAUSE_SECONDS)
            cluster.signal_node(origin, signal.SIGCONT)
        try:
            status = connection.getresponse().status
        except ConnectionError as error:
            pytest.fail(f"GET /hello.txt got {error!r}; {cluster.get_metrics(edge, 'failover_closes')}")
        require_condition(status == 200, f"GET /hello.txt got status {status}")


@pytest.mark.bug("H480")
def test_paused_origins_leave_request_to_joining_origin() -> None:
    """Trigger: one of three origins has restarted and is not yet a member, since its links to the others are stalled.
    The others pause for over `relay.failover_timeout`, and a client connects.

    Expected: 200 after the pause. Got: the edge opens the connection at the restarted origin, which answers `no_quorum`.
    """
    # The long `silence_timeout` excludes the close that the first test shows.
    edge_settings = ["relay.workers=1", "relay.failover_timeout=1s", "relay.silence_timeout=60s"]
    with (
        ConsensusCluster(3, 1, origin_settings=["workers=1"], edge_settings=edge_settings) as cluster,
        ThreadPoolExecutor(1) as executor,
    ):
        (edge,), (joining_origin, *members) = cluster.edges, cluster.origins
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        cluster.kill_node(joining_origin)
        for member in members:
            set_link(proxies, joining_origin, member, False)
        link_metric = f'edge_links.*"{joining_origin["name"]}"'
        require_condition(wait_until(lambda: not cluster.sum_metrics(edge, link_metric), 30), "the old link stays")
        cluster.start_node(joining_origin)
        require_condition(wait_until(lambda: cluster.sum_metrics(edge, link_metric), 30), "the edge has no new link")
        require_condition(cluster.fetch_until_answered("/hello.txt", 30)[0] == 200, "the members do not serve")
        require_condition(
            wait_until(lambda: not cluster.sum_metrics(joining_origin, CONNECTION_METRIC), 30),
            "the restarted origin has a connection before the pause",
        )

        paused_origins = [] if IS_CONTROL else members
        for origin in paused_origins:
            pause_origin(cluster, origin)
        response = executor.submit(cluster.fetch_path, "/hello.txt", timeout=30)
        wait_until(lambda: response.done() or cluster.sum_metrics(joining_origin, CONNECTION_METRIC), MAX_PAUSE_SECONDS)
        for origin in paused_origins:
            cluster.signal_node(origin, signal.SIGCONT)
        status, body, _ = response.result()
        require_condition(status == 200 or b"no_quorum" in body, f"GET /hello.txt got {status} {body!r}")
        assert status == 200, f"GET /hello.txt got {status} {body!r}"
