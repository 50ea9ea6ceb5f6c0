"""An interrupted `origins remove` left its origin drained for a minute.

Trigger: the operator names the wrong one of two origins, presses Ctrl-C during the drain, and removes the other.
Expected: the remaining origin serves. Got: the edge reset every client from 15 s to 60 s after the first command.
--control only removes the other origin.
"""

import contextlib
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import start_command
from regressions.support.commands import run_checked
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.http_client import get_response, open_connection
from regressions.support.waiting import wait_until

# A draining origin admits connections for this many seconds if the edge has no other.
ADMISSION_PERIOD = 15


def is_served_without_drain(cluster):
    with contextlib.suppress(OSError):
        status, headers, _ = get_response(cluster, "/hello.txt")
        return (status, headers.get("connection")) == (200, None)
    return False


@pytest.mark.bug("H1500")
def test_interrupted_removal_keeps_drain():
    with DeployedConsensusCluster(2) as cluster:
        # The drain waits for the first request of `idle_connection`.
        connection, idle_connection = open_connection(cluster), open_connection(cluster)

        def is_kept_alive():
            connection.request("GET", "/hello.txt")
            response = connection.getresponse()
            response.read()
            return not response.will_close

        def count_connections(origin):
            return cluster.sum_metrics(origin, "origin_(open_)?connections$")

        def connect_to_one_origin():
            connection.close()
            idle_connection.close()
            wait_until(lambda: not any(map(count_connections, cluster.origins)), 10)
            idle_connection.connect()
            require_condition(is_kept_alive(), "the origin closes connections before the removal")
            return wait_until(lambda: sorted(map(count_connections, cluster.origins)) == [0, 2], 3)

        require_condition(wait_until(connect_to_one_origin, 60), "the connections are at different origins")
        other_origin, origin = sorted(cluster.origins, key=count_connections)
        if not IS_CONTROL:
            command = start_command(cluster, "origins remove", origin["name"])
            require_condition(wait_until(lambda: not is_kept_alive(), 30), "the origin does not drain")
            command.send_signal(signal.SIGINT)
            require_condition(command.wait() == -signal.SIGINT, "the removal has ended before the interrupt")
        end_time = time.monotonic() + 2 * ADMISSION_PERIOD
        connection.close()
        idle_connection.close()
        run_checked(cluster, "origins remove", other_origin["name"])
        assert wait_until(lambda: is_served_without_drain(cluster), max(end_time - time.monotonic(), 5))
