"""H340: the death of an origin cuts a package that apt is downloading.

Trigger: apt, without retries, is paused inside a pipeline while its origin is killed.
Expected: exit status 0. The package finishes, and apt repeats the requests behind it. Got: the package was cut.
With --tagged the edge has every tag, and apt finds the EOF directly behind its last response, which it then failed.
--control kills no origin.
"""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content, find_serving_origin
from regressions.support.package_managers import PackageRun, publish_repositories
from regressions.support.waiting import wait_until


@pytest.mark.bug("H340")
@pytest.mark.bug("H340", "--tagged")
def test_apt_outlives_its_origin():
    is_tagged = "--tagged" in ARGUMENTS
    sizes, kilobytes_per_second = ([900 * KIB], 300) if is_tagged else ([20 * KIB, 32 * MIB, 50 * KIB, MIB], 8000)
    if is_tagged:
        # The whole package fits into apt's receive buffer.
        Path("/proc/sys/net/ipv4/tcp_rmem").write_text(f"4096 {4 * MIB} {4 * MIB}")

    def get_gauges(name):
        return [cluster.sum_metrics(origin, f"origin_{name}$") for origin in cluster.origins]

    def list_client_sockets():
        """Returns the state and the unread bytes of each."""
        command = ["ss", "-Htn", "dport", f":{cluster.edges[0]['port']}"]
        lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
        return [(state, int(unread_bytes)) for state, unread_bytes, *_ in map(str.split, lines)]

    with Cluster(origin_count=3, origin_settings=["tagging.outage_reserve=0s"]) as cluster:
        publish_repositories(cluster, [create_content(index, size) for index, size in enumerate(sizes)])
        settings = f'Acquire::Retries "0"; Acquire::https::Dl-Limit "{kilobytes_per_second}";'
        run, name = PackageRun(cluster, "apt", len(sizes), settings), f"p{sizes.index(max(sizes))}"
        require_condition(wait_until(lambda: name in run.get_package_sizes(), 60, 0.01), run.read_output())
        os.killpg(run.process.pid, signal.SIGSTOP)
        if is_tagged:

            def count_received_bytes():
                return run.get_package_sizes()[name] + sum(length for _, length in list_client_sockets())

            # apt's own buffers hold up to 80 KiB. The tags of so short a range leave their origin together.
            require_condition(wait_until(lambda: count_received_bytes() > 820 * KIB, 60), list_client_sockets())
        else:
            assert wait_until(lambda: all(get_gauges("descriptors")), 20), get_gauges("descriptors")
        # The connection of `apt-get update` may still be counted.
        require_condition(wait_until(lambda: sum(get_gauges("open_connections")) == 1, 20), "apt has one connection")
        if not IS_CONTROL:
            cluster.kill_node(find_serving_origin(cluster))
            if is_tagged:
                assert wait_until(lambda: all(state == "CLOSE-WAIT" for state, _ in list_client_sockets()), 60), (
                    list_client_sockets()
                )
        os.killpg(run.process.pid, signal.SIGCONT)
        assert run.process.wait(120) == 0, run.read_output()
        assert run.get_package_sizes() == {f"p{index}": size for index, size in enumerate(sizes)}
