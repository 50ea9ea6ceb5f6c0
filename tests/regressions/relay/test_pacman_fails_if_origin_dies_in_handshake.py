"""H342: pacman with one `Server` line fails if the origin of its connection dies in the handshake.

Trigger: a proxy delays the edge's replies until the origin that has answered the ClientHello is dead. Two origins remain.
Expected: exit status 0. Got: pacman could not retrieve its database, and did not retry.
--control kills no origin.
"""

import copy

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, create_content, find_serving_origin
from regressions.support.package_managers import PackageRun, publish_repositories
from regressions.support.tcp_proxies import StallingProxy
from regressions.support.waiting import wait_until


@pytest.mark.bug("H342", xfail=True, strict=False)
def test_pacman_fails_if_origin_dies_in_handshake():
    def count_connections():
        return sum(cluster.sum_metrics(origin, "origin_open_connections") for origin in cluster.origins)

    with Cluster(origin_count=3) as cluster:
        publish_repositories(cluster, [create_content(0, 100_000)])
        proxy, proxied_cluster = StallingProxy(cluster.edges[0]["port"]), copy.copy(cluster)
        proxy.is_receiving.clear()
        proxied_cluster.edges = [{"port": proxy.port}]
        run = PackageRun(proxied_cluster, "pacman", package_count=1)
        log_line("connections:", wait_until(count_connections, 30))
        if not IS_CONTROL:
            cluster.kill_node(find_serving_origin(cluster))
        proxy.is_receiving.set()
        exit_status = run.process.wait(120)
        assert exit_status == 0, run.read_output()
