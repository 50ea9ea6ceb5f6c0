"""P3 and P4 with the default choice of origin, while every origin restarts.

Trigger: 5 origins restart one after another, under long downloads, bursts of pipelined requests and publishes.
Expected: every download completes, and no response is older than the last publish before its request.
`upgrade` restarts origins of release 0.5.0 in place, and `kill` sends SIGKILL. `isolate` instead cuts each off from the
other origins while publishes are confirmed.
"""

import asyncio
import collections
import os
import subprocess
import threading
import time

import pytest

from regressions.support.case import log_line, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, start_wrapped_node
from regressions.support.commands import install_binary
from regressions.support.http_client import CONNECTION_ERRORS, Connection, SlowDownload
from regressions.support.slow_origins import get_link_port
from regressions.support.waiting import wait_until

SETTINGS = ["concentrate_load=true", "workers=4", "tagging.min_takeover_size=8MiB", "tagging.outage_reserve=0s"]
CONNECTION_COUNT, PIPELINE_DEPTH = 24, 200


class VersionChecker:
    """Publishes rising numbers as /version, and requests it in bursts, which make shards move if they saturate a worker."""

    def __init__(self, cluster):
        self.cluster, self.confirmed_version, self.is_running = cluster, 0, True
        self.outcomes, self.max_worker_count = collections.Counter(), 0
        targets = (self.publish_versions, lambda: asyncio.run(self.send_bursts()))
        self.threads = [threading.Thread(target=target, daemon=True) for target in targets]
        for thread in self.threads:
            thread.start()

    def publish_versions(self):
        directory, version = self.cluster.directory / "versions", 0
        directory.mkdir()
        while self.is_running:
            version += 1
            (directory / "version").write_text(str(version))
            if self.cluster.run_command("publish", directory, "--checksum").returncode == 0:
                self.confirmed_version = version

    async def send_pipelines(self):
        connection = await Connection.open(self.cluster, self.cluster.edges[0])
        try:
            for _ in range(2):
                min_version = self.confirmed_version
                for _ in range(PIPELINE_DEPTH):
                    connection.send_request("/version")
                for _ in range(PIPELINE_DEPTH):
                    status, headers, body = await connection.read_response()
                    self.outcomes[status if status != 200 else "fresh" if int(body) >= min_version else "stale"] += 1
                    if headers.get("connection") == "close":
                        return
        finally:
            connection.close()

    async def send_bursts(self):
        while self.is_running:
            pipelines = (asyncio.wait_for(self.send_pipelines(), 60) for _ in range(CONNECTION_COUNT))
            for error in filter(None, await asyncio.gather(*pipelines, return_exceptions=True)):
                self.outcomes[type(error).__name__ if isinstance(error, CONNECTION_ERRORS) else repr(error)] += 1
            for origin in self.cluster.origins:
                try:
                    worker_count = self.cluster.sum_metrics(origin, "active_workers")
                    self.max_worker_count = max(self.max_worker_count, worker_count)
                except OSError:
                    continue
            await asyncio.sleep(0.5)

    def stop_threads(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()


def isolate_origin(cluster, origin, checker):
    """Each origin runs under its link port as its group ID, which identifies the connections that it opens."""
    port = get_link_port(origin)
    other_ports = ", ".join(get_link_port(other) for other in cluster.origins if other is not origin)
    rules = f"skgid {port} tcp dport {{ {other_ports} }} drop; skgid {{ {other_ports} }} tcp dport {port} drop;"
    table = f"table inet isolation {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    version = checker.confirmed_version
    require_condition(wait_until(lambda: checker.confirmed_version > version + 3, 90), "no publish is confirmed")
    time.sleep(2)
    # Moves are spread over 4 s, and this origin may have no download.
    wait_until(lambda: cluster.sum_metrics(cluster.edges[0], "failover_moves"), 8)
    subprocess.run(["nft", "delete", "table", "inet", "isolation"], check=True)
    cluster.wait_until_ready(origin)


def restart_origin(cluster, origin, fault):
    if fault == "kill":
        cluster.kill_node(origin)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
    else:
        result = cluster.restart_node(origin)
        assert result.returncode == 0, result.output


@pytest.mark.parametrize("fault", ["upgrade", "kill", "isolate"])
def test_rolling_restart_with_concentration(fault):
    binary = os.environ["SPLITKEY_0_5"] if fault == "upgrade" else BINARY
    content = create_content("image", 32 * MIB)
    with Cluster(5, 1, SETTINGS, ["relay.workers=4"], binary=binary) as cluster:
        cluster.publish_files({"/image": content, "/version": b"0"})
        install_binary(cluster, BINARY)
        require_condition(cluster.restart_node(cluster.edges[0]).returncode == 0, "the edge did not restart")
        for origin in cluster.origins if fault == "isolate" else []:
            cluster.kill_node(origin)
            start_wrapped_node(cluster, origin, ["setpriv", f"--regid={get_link_port(origin)}", "--clear-groups"])
            cluster.wait_until_ready(origin)
        checker, downloads = VersionChecker(cluster), []
        for origin in cluster.origins:
            downloads += [SlowDownload(cluster, cluster.edges[0], "/image", content, 100_000) for _ in range(2)]
            # A descriptor reaches the other origins within 1 s.
            time.sleep(1)
            if fault == "isolate":
                isolate_origin(cluster, origin, checker)
            else:
                restart_origin(cluster, origin, fault)
        checker.stop_threads()
        log_line(f"{checker.outcomes}, up to {checker.max_worker_count} workers, {checker.confirmed_version} publishes")
        outcomes = [download.finish_download() for download in downloads]
        assert set(outcomes) == {"ok"}, outcomes
        require_condition(cluster.sum_metrics(cluster.edges[0], "failover_moves"), "no download has moved")
        assert checker.outcomes["fresh"] and not checker.outcomes["stale"], checker.outcomes
        assert not checker.outcomes["TimeoutError"], checker.outcomes
