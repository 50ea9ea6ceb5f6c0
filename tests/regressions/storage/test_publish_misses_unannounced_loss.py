"""PUB-1, PUB-20 (L55): if no origin has a good copy, the next publish uploads it.

Trigger: the packs of 1,500 files, more than origins report to each other periodically, are truncated on every origin.
The last origin restarts and finds that while its connections to the others are refused, so its only notice is lost.
After the links have recovered, the tree is published again through the first origin. Its link to the last has a delay of
100 ms, so the other two origins are the first majority to report.
Expected: the publish uploads every file. Got: it exits with 0, and 500 files stay lost.
`--many` loses 100,100 files, more than a report lists. `--stop` kills the last origin before the publish, so that only a
repeated notice can inform the others. `--early` publishes without waiting for that notice.
`--refused` never restores the links, so that no notice arrives.
`--control` refuses no connection.
"""

import collections
import contextlib
import re
import socket
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


def count_missing_blobs(cluster, origin):
    """Returns None while `origin` does not listen yet."""
    with contextlib.suppress(OSError):
        return cluster.sum_metrics(origin, "origin_missing_blobs")


def list_copies(origin):
    """Returns the packs, and the files in which a transfer of under 32 blobs has stored them instead."""
    directory = Path(origin["data_directory"]) / "blobs"
    return [path for path in [*directory.glob("packs/*"), *directory.glob("??/*")] if path.stat().st_size >= KIB]


def has_replication_ended(cluster):
    """A transfer that ends after the truncation would leave good copies."""
    copies = list(map(list_copies, cluster.origins))
    time.sleep(2)
    is_complete = all(count_missing_blobs(cluster, origin) == 0 for origin in cluster.origins)
    return is_complete and all(copies) and copies == list(map(list_copies, cluster.origins))


@pytest.mark.bug("L55")
@pytest.mark.bug("L55", "--early")
@pytest.mark.bug("L55", "--stop")
@pytest.mark.bug("L55", "--many")
@pytest.mark.bug("L55", "--refused", "--stop")
@pytest.mark.bug("L55", "--refused", "--many")
def test_publish_misses_unannounced_loss():
    file_count = 100_100 if "--many" in ARGUMENTS else 1500
    files = {f"/{index}": create_content(index, KIB) for index in range(file_count)}
    with ConsensusCluster(3, 1) as cluster, socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        first, second, last = cluster.origins
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        source = cluster.directory / "source"
        write_files(source, files)
        run_checked(cluster, "publish", source)
        require_condition(wait_until(lambda: has_replication_ended(cluster), 90), "an origin lacks blobs")
        cluster.kill_node(last)
        for origin in cluster.origins:
            for path in list_copies(origin):
                path.write_bytes(b"")
        proxies[first["name"], last["name"]].delay = 0.1
        outbound_proxies = [proxies[last["name"], peer["name"]] for peer in (first, second)]
        target_ports = {proxy: proxy.target_port for proxy in outbound_proxies}
        if not IS_CONTROL:
            for proxy in outbound_proxies:
                proxy.target_port = refusing_socket.getsockname()[1]
        cluster.start_node(last)
        require_condition(wait_until(lambda: count_missing_blobs(cluster, last), 30), "no loss is known")
        # A round of repair waits up to 3 s for each of two sets of reports, and for the notice.
        time.sleep(12)
        restores_links = "--refused" not in ARGUMENTS or IS_CONTROL
        if restores_links:
            for proxy, port in target_ports.items():
                proxy.target_port = port
        if restores_links and "--early" not in ARGUMENTS and "--many" not in ARGUMENTS:
            cluster.wait_until_ready(last)
            # Rounds are at most 10 s apart, so a repeated notice would arrive in this time.
            time.sleep(12)
        if restores_links and ("--many" in ARGUMENTS or "--stop" in ARGUMENTS):
            wait_until(
                lambda: all(count_missing_blobs(cluster, origin) == file_count for origin in cluster.origins), 90
            )
        missing_counts = [count_missing_blobs(cluster, origin) for origin in cluster.origins]
        if "--stop" in ARGUMENTS:
            cluster.kill_node(last)
        output = run_checked(cluster, "publish", source, config=cluster.create_admin_config([first])).output
        # After a refused commit, a publish sends again what its origin has not received yet, and counts that twice.
        uploaded_count = int(match[1]) if (match := re.search(r"uploaded (\d+) blobs", output)) else 0
        has_uploaded_all = uploaded_count == file_count or (
            uploaded_count > file_count and wait_until(lambda: count_missing_blobs(cluster, first) == 0, 90)
        )
        if restores_links and "--many" in ARGUMENTS and has_uploaded_all:
            cluster.wait_until_ready(last)
        statuses = collections.Counter(status for status, _ in fetch_responses(cluster, list(files)[:16], timeout=10))
    assert has_uploaded_all and set(statuses) == {200}, (
        f"missing blobs by origin: {missing_counts}; publish exited with 0: {output}; statuses: {dict(statuses)}"
    )
