"""AVL-1: a rolling `splitkey restart` of three healthy origins loses downloads with 503 (no_quorum).

Trigger, with default settings: the origins restart in place, one at a time, while clients on 6 Mbit/s links fetch several packages,
(a) with wget over one kept-alive connection, and (b) in a pipeline, as apt does.
Expected: every download completes. availability.md says that other requests are "served by the new process", and only a site with
one or two origins may answer 503 (EXC-34). A close between two responses would do too, because clients then repeat the request.
Got: the replaced process keeps the connection open after it has closed its catalog, and answers each further request with 503.
wget exits 8 without that file.
`--control` leaves the restarts out.
"""

import asyncio
import collections
import subprocess
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.http_client import CONNECTION_ERRORS, Connection, classify_response
from regressions.support.tcp_proxies import start_rate_limit_proxy

WGET_COUNT, PIPELINE_COUNT = 24, 4


@pytest.mark.bug("H1")
def test_restart_in_place_refuses_kept_alive_requests():
    FILES = {f"/package-{index}.deb": create_content(index, 2_000_000) for index in range(10)}

    async def fetch_pipeline(cluster, port, outcomes):
        """Requests all files at once, and repeats the unanswered requests after a close."""
        paths = collections.deque(FILES)
        for _ in range(10):
            connection = await Connection.open(cluster, {"port": port})
            for path in paths:
                connection.send_request(path)
            try:
                while paths:
                    response = await asyncio.wait_for(connection.read_response(), 60)
                    outcomes[classify_response(response, FILES[paths.popleft()])] += 1
                return
            except CONNECTION_ERRORS:
                connection.close()
        outcomes["unanswered"] += len(paths)

    with Cluster(origin_count=3) as cluster:
        cluster.publish_files(FILES)
        port = start_rate_limit_proxy(cluster.edges[0]["port"], lambda: 750_000)
        clients, pipeline_outcomes = {}, collections.Counter()
        for index in range(WGET_COUNT):
            output_directory = cluster.directory / f"client-{index}"
            clients[output_directory] = subprocess.Popen(
                [
                    "wget",
                    "--no-proxy",
                    "--no-hsts",
                    "-4",
                    "-nv",
                    "--ca-certificate",
                    cluster.ca_certificate,
                    "-P",
                    output_directory,
                    *(f"https://localhost:{port}{path}" for path in FILES),
                ],
                stderr=subprocess.PIPE,
                text=True,
            )
            time.sleep(0.11)
        cluster.children += clients.values()
        pipelines = [
            threading.Thread(target=asyncio.run, args=(fetch_pipeline(cluster, port, pipeline_outcomes),), daemon=True)
            for _ in range(PIPELINE_COUNT)
        ]
        for pipeline in pipelines:
            pipeline.start()
        for origin in [] if IS_CONTROL else cluster.origins:
            time.sleep(3)
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
        failure_count = 0
        for output_directory, client in clients.items():
            errors = client.communicate(timeout=120)[1]
            missing_paths = [
                path
                for path, content in FILES.items()
                if not (output_directory / path[1:]).exists() or (output_directory / path[1:]).read_bytes() != content
            ]
            if client.returncode or missing_paths:
                failure_count += 1
                log_line(
                    f"wget exit {client.returncode}, missing {missing_paths}:",
                    *(line for line in errors.splitlines() if "ERROR" in line),
                )
        for pipeline in pipelines:
            pipeline.join()
        assert not failure_count and pipeline_outcomes == {"ok": PIPELINE_COUNT * len(FILES)}, (
            f"{failure_count} of {WGET_COUNT} wget runs lost a download; pipelined requests: {dict(pipeline_outcomes)}"
        )
