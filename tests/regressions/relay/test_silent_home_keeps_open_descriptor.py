"""X410 (near SEC-13): an ended download's open descriptor, with its MAC key and blob pin, stays on the other origins.

Trigger: the client of a kept-alive download disconnects while its origin is silent, and that origin then dies.
Expected: `splitkey_origin_descriptors` returns to 0. Got: the edge left the release to the silent origin, so the
descriptor stayed until its idle timeout of 10 minutes.
--control neither pauses nor kills the origin.
"""

import signal
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content, find_serving_origin, signal_node
from regressions.support.waiting import wait_until


@pytest.mark.bug("X410")
def test_silent_home_keeps_open_descriptor():
    def count_descriptors(origins):
        return [cluster.sum_metrics(origin, "origin_descriptors$") for origin in origins]

    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"package": create_content("package", 100 * MIB)})
        edge = cluster.edges[0]
        output = cluster.directory / "output"
        output.touch()
        command = ["wget", "--quiet", "--tries=1", "--limit-rate=100k", "--ca-certificate", cluster.ca_certificate]
        client = subprocess.Popen([*command, "-O", output, f"https://localhost:{edge['port']}/package"])
        cluster.children.append(client)
        require_condition(
            wait_until(lambda: all(count_descriptors(cluster.origins)) and output.stat().st_size > 512 * KIB, 60),
            "every origin has the descriptor",
        )
        home = find_serving_origin(cluster)
        holders = [origin for origin in cluster.origins if origin is not home]
        if not IS_CONTROL:
            signal_node(cluster, home, signal.SIGSTOP)
            # The edge logs this when the replacement of a silent link times out.
            log, message = Path(edge["log"]), f"relay link is down origin={home['name']}"
            log_length = len(log.read_text())
            require_condition(wait_until(lambda: message in log.read_text()[log_length:], 60), message)
        client.kill()
        require_condition(
            wait_until(lambda: not cluster.sum_metrics(edge, "edge_connections$"), 60), "the connection has ended"
        )
        if not IS_CONTROL:
            cluster.kill_node(home)
        assert wait_until(lambda: not any(count_descriptors(holders)), 30), count_descriptors(holders)
