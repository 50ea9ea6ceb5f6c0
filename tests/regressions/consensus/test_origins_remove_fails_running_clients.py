"""Replication, "Add, remove or replace an origin": the planned removal of a running origin answers its clients with 503.

Trigger: no fault. Stock pacman downloads packages over one connection while `origins remove` removes the origin that
has all connections of the site, as the first by name does at light load.
Expected: the removed origin closes the connection between two responses, as a stopping or replaced one does, and pacman
continues at another origin.
Got: the next request waits for 1.5 s and gets 503 `no_quorum`, and pacman exits 1.

--control sends SIGTERM to that origin before the removal.
"""

import signal

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, create_content, find_serving_origin, get_spare_port
from regressions.support.commands import run_checked
from regressions.support.fleet_cluster import FleetCluster
from regressions.support.package_managers import PackageRun, publish_repositories
from regressions.support.tcp_proxies import delay_origin_links
from regressions.support.waiting import wait_until

PACKAGE_COUNT = 150


@pytest.mark.bug("H637")
def test_origins_remove_fails_running_clients():
    with FleetCluster(4, 1) as cluster:
        delay_origin_links(cluster, cluster.edges, get_spare_port(cluster, 0), 0.025)
        publish_repositories(cluster, [create_content(index, 20 * KIB) for index in range(PACKAGE_COUNT)])
        run = PackageRun(cluster, "pacman", PACKAGE_COUNT)
        require_condition(wait_until(lambda: len(run.get_package_sizes()) >= 10, 30), run.read_output())
        origin = find_serving_origin(cluster)
        if IS_CONTROL:
            cluster.signal_node(origin, signal.SIGTERM)
        run_checked(cluster, "origins remove", origin["name"])
        require_condition(len(run.get_package_sizes()) < PACKAGE_COUNT, "pacman has finished before the removal")
        assert run.process.wait(90) == 0, run.read_output()[-400:]
