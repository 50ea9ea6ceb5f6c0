"""CACHE-5, "A whole region is down": while an edge's nearest origins are silent, its uncached downloads stall for 10 s or more, however long ago they failed.

Trigger: eight origins in four regions. The two that are nearest to the edges lose power, so their packets are dropped.
The others are 60 ms away. The operator declares the region stopped.
Expected: 20 s later, no download of an uncached file of 2 MiB takes over 4 s. The edges' relay links left those origins
within 2 s.
Got: the response's head arrives at once, and its body after 5 s for each silent origin.
With --three, the origins are in regions of 3, 3 and 2, and the second region of three is the nearest. In the second test,
stock pacman gives up on those stalls.

--control kills only the processes, so that their machines refuse connections.
"""

import contextlib
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content, get_spare_port
from regressions.support.commands import run_checked
from regressions.support.fleet_cluster import FleetCluster, partition_nodes
from regressions.support.package_managers import PackageRun, publish_repositories
from regressions.support.tcp_proxies import start_delay_proxy

FILE_COUNT, PACKAGE_COUNT = 40, 4
NEAR_REGION = "region-1"
OUTAGE_SECONDS, SETTLING_SECONDS = 45, 20
MAX_DURATION = 4


def move_origins_away(cluster, origins):
    """Restarts the edges so that they reach `origins` with a round trip of 60 ms."""
    for index, origin in enumerate(origins):
        port = get_spare_port(cluster, index)
        start_delay_proxy(port, int(origin["link_address"].rsplit(":", 1)[1]), 0.03)
        for edge in cluster.edges:
            cluster.edit_config(edge, origin["link_address"], f"127.0.0.1:{port}")
    for edge in cluster.edges:
        cluster.kill_node(edge)
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)


@contextlib.contextmanager
def start_cluster():
    with FleetCluster(8, 2, 3 if "--three" in ARGUMENTS else 4) as cluster:
        move_origins_away(cluster, [origin for origin in cluster.origins if origin["region"] != NEAR_REGION])
        cluster.wait_for_read_groups()
        yield cluster


@contextlib.contextmanager
def stop_near_region(cluster):
    """Yields the time of the failure."""
    time.sleep(3)
    near_origins = cluster.list_region_origins(NEAR_REGION)
    other_nodes = [node for node in cluster.origins + cluster.edges if node not in near_origins]
    with contextlib.nullcontext() if IS_CONTROL else partition_nodes(near_origins, other_nodes):
        for origin in near_origins:
            cluster.kill_node(origin)
        failure_time = time.monotonic()
        time.sleep(3)
        run_checked(cluster, "origins declare-stopped", NEAR_REGION)
        yield failure_time


@pytest.mark.bug("H635")
@pytest.mark.bug("H635", "--three")
def test_silent_region_stalls_every_fill():
    with start_cluster() as cluster:
        cluster.publish_files({f"package-{index}": create_content(index, 2 * MIB) for index in range(FILE_COUNT)})
        durations = []
        with stop_near_region(cluster) as failure_time:
            for index in range(FILE_COUNT):
                start_time = time.monotonic()
                if start_time > failure_time + OUTAGE_SECONDS:
                    break
                status, _, _ = cluster.fetch_path(f"/package-{index}", timeout=40)
                duration = round(time.monotonic() - start_time, 1)
                log_line(f"{start_time - failure_time:.0f} s after the failure: status {status} in {duration} s")
                if start_time > failure_time + SETTLING_SECONDS:
                    durations.append(duration if status == 200 else float("inf"))
                time.sleep(1)
        assert max(durations) <= MAX_DURATION, (
            f"over {SETTLING_SECONDS} s after the failure, downloads took {durations} s"
        )


@pytest.mark.bug("H635", "--three")
def test_silent_region_fails_pacman():
    with start_cluster() as cluster:
        publish_repositories(cluster, [create_content(index, 2 * MIB) for index in range(PACKAGE_COUNT)])
        with stop_near_region(cluster):
            time.sleep(SETTLING_SECONDS)
            run = PackageRun(cluster, "pacman", PACKAGE_COUNT)
            exit_code = run.process.wait(120)
        assert exit_code == 0, (run.directory / "output").read_text()[-600:]
