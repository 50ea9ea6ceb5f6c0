"""H340: 200 runs each of stock apt, dnf and pacman, during which the origin that has their connections is killed.

    sudo scripts/test-regressions --manual -rP tests/regressions/relay/test_package_managers_outlive_their_origin.py

Each connection is limited to 2 MB/s. Runs start at random times, so the kill meets handshakes and indexes too.
Expected: every run succeeds, and no program reports an error for a package of which it had bytes 1 s before the kill.
pacman repeats a request only at its next mirror, so its mirror list has the site twice. The runs of a pacman with one
entry are counted too, and may fail only for younger responses.
--no-reserve turns the outage reserve off, as on a saturated origin. For H242, --one-way-partition drops the origin's
replies instead, and --packet-loss 15% of its packets.
"""

import collections
import contextlib
import random
import shutil
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, get_option, log_line, require_condition
from regressions.support.cluster import Cluster, create_content, find_serving_origin
from regressions.support.package_managers import PackageRun, publish_repositories
from regressions.support.shared_link import limit_connection_rate
from regressions.support.slow_origins import drop_replies, lose_packets
from regressions.support.waiting import wait_until

RUN_COUNT, RUNS_PER_ROUND = get_option("--runs", 200), 10
SIZES = [30_000, 2_500_000, 400_000, 14_000_000, 8_000, 90_000, 5_000_000, 1_200_000, 20_000, 700_000]
START_PERIOD_SECONDS = 5
# Each with its program and its number of mirrors.
CLIENTS = {"apt": ("apt", 1), "dnf": ("dnf", 1), "pacman": ("pacman", 2), "pacman, one mirror": ("pacman", 1)}


@contextlib.contextmanager
def kill_origin(cluster, origin):
    cluster.kill_node(origin)
    yield
    cluster.start_node(origin)


def inject_fault(cluster, origin):
    if IS_CONTROL:
        return contextlib.nullcontext()
    faults = {"--one-way-partition": drop_replies, "--packet-loss": lose_packets}
    return next((faults[name] for name in ARGUMENTS if name in faults), kill_origin)(cluster, origin)


def run_round(cluster, generator, counts):
    """Returns a description of each violation."""
    start_time, runs, old_packages = time.monotonic(), [], None
    schedule = [(generator.uniform(0, START_PERIOD_SECONDS), client) for client in [*CLIENTS] * RUNS_PER_ROUND]
    for delay, client in sorted([*schedule, (START_PERIOD_SECONDS - 1, "")]):
        time.sleep(max(0, start_time + delay - time.monotonic()))
        if client:
            program, mirror_count = CLIENTS[client]
            runs.append((client, PackageRun(cluster, program, len(SIZES), mirror_count=mirror_count)))
        else:
            origin = find_serving_origin(cluster)
            old_packages = {run: set(run.get_package_sizes()) for _, run in runs}
            kill_time = time.monotonic() + 1
    time.sleep(max(0, kill_time - time.monotonic()))
    runs_at_kill = [run for _, run in runs if run.process.poll() is None]
    with inject_fault(cluster, origin):
        for _, run in runs:
            run.process.wait(300)
    violations = []
    for client, run in runs:
        has_failed = run.process.returncode != 0 or len(run.get_package_sizes()) != len(SIZES)
        failed_attempts = run.list_failed_attempts()
        old_cuts = failed_attempts & old_packages.get(run, set())
        counts[client].update(
            runs=run in runs_at_kill, failed=has_failed, failed_attempts=len(failed_attempts), old_cuts=len(old_cuts)
        )
        if has_failed:
            log_line(client, [line for line in run.read_output().splitlines() if "error" in line][:1])
        if old_cuts or (has_failed and client != "pacman, one mirror"):
            violations.append(f"{client}: cut {old_cuts}\n{run.read_output()[-1500:]}")
        shutil.rmtree(run.directory)
    cluster.wait_until_ready(origin)
    require_condition(wait_until(lambda: cluster.run_command("status").returncode == 0, 60), "status fails")
    # The origin becomes a voter again, and edges link to it.
    time.sleep(3)
    return violations


@pytest.mark.manual
@pytest.mark.bug("H340", "--default-reserve")
@pytest.mark.bug("H340", "--no-reserve")
@pytest.mark.bug("H242", "--one-way-partition", "--no-reserve", "--runs", "50")
@pytest.mark.bug("H242", "--packet-loss", "--no-reserve", "--runs", "50")
def test_package_managers_outlive_their_origin():
    settings = ["concentrate_load=true", "workers=4", *["tagging.outage_reserve=0s"] * ("--no-reserve" in ARGUMENTS)]
    counts, violations, generator = collections.defaultdict(collections.Counter), [], random.Random(1)
    with Cluster(origin_count=3, origin_settings=settings) as cluster:
        publish_repositories(cluster, [create_content(index, size) for index, size in enumerate(SIZES)], has_rpms=True)
        limit_connection_rate(cluster.edges[0], "2mbps")
        while min(counts[client]["runs"] for client in CLIENTS) < RUN_COUNT:
            violations += run_round(cluster, generator, counts)
            log_line({client: dict(count) for client, count in counts.items()})
        log_line(cluster.get_metrics(cluster.edges[0], "failover"))
    assert not violations, "\n".join(violations[:5])
