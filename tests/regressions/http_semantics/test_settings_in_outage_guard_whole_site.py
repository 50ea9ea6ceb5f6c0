"""HTTP-5, HTTP-1: a range without a validator gets 206 at a URL that has never had other content.

Trigger: `splitkey settings` is in progress when all origins crash and restart, before they have a catalog snapshot.
Bug: every file of the site gets the resume guard, permanently.
`--control` omits the pauses.
"""

import asyncio
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.http_client import Connection


@pytest.mark.bug("H86")
def test_settings_in_outage_guard_whole_site():
    with Cluster(3, 1) as cluster:

        async def fetch_status():
            connection = await Connection.open(cluster, cluster.edges[0])
            status, _, _ = await connection.get_response("/hello.txt", "Range: bytes=1-\r\n")
            connection.close()
            return status

        def repeat_settings():
            while time.monotonic() < deadline:
                cluster.run_command("settings", path)

        path = cluster.directory / "settings.toml"
        path.write_text('[roots]\n"alias.example" = "/archive"\n')
        deadline = time.monotonic() + 20
        with ThreadPoolExecutor() as executor:
            for _ in range(12):
                executor.submit(repeat_settings)
            while time.monotonic() < deadline and not IS_CONTROL:
                time.sleep(1)
                pids = [pid for origin in cluster.origins for pid in cluster.list_pids(origin)]
                for pid in pids:
                    os.kill(pid, signal.SIGKILL)
                for origin in cluster.origins:
                    cluster.kill_node(origin)
                    time.sleep(1.8 if origin is cluster.origins[-1] else 0)
                    cluster.start_node(origin)
                for node in cluster.origins + cluster.edges:
                    cluster.wait_until_ready(node)
        time.sleep(2)
        path.write_text("# no settings\n")
        cluster.run_command("settings", path)
        status = asyncio.run(fetch_status())
        assert status == 206, f"a range of an unchanged file answers {status}"
