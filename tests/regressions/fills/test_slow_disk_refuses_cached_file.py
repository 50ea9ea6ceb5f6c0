"""ADM-2, K31: only an unaffordable request gets 503. Needs libfuse3's headers.

Trigger: 100 clients read an image at 1 MB/s each from an origin disk that takes 10 ms per read.
Expected: another image, which is wholly in the origin's and the edge's memory, is served. Got: 503 `tag_work`, with idle CPUs.
With --control, the disk has no delay.
"""

import asyncio
import collections
import os
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster
from regressions.support.http_client import fetch_paths
from regressions.support.traffic import Swarm, create_versions, find_violations


@pytest.mark.bug("B6")
def test_slow_disk_refuses_cached_file():
    COLD_SIZE, hot_content = 1024 * MIB, os.urandom(80 * MIB)
    with Cluster(origin_settings=["tagging.memory_cache_size=2GiB"]) as cluster:
        origin, edge = cluster.origins[0], cluster.edges[0]
        versions = create_versions(cluster, COLD_SIZE, 1)
        require_condition(
            cluster.run_command("publish", versions[0][1]).returncode == 0,
            "expected cluster.run_command('publish', versions[0][1]).returncode == 0",
        )
        cluster.publish_files({"hot.iso": hot_content})
        cluster.kill_node(origin)
        subprocess.run(
            ["cc", "-o", cluster.directory / "slow_file", Path(__file__).parents[1] / "support/slow_file.c", "-lfuse3"],
            check=True,
        )
        [blob_file] = Path(origin["data_directory"]).glob(f"blobs/??/*-{COLD_SIZE}")
        cluster.children.append(
            subprocess.Popen([cluster.directory / "slow_file", blob_file, "0" if IS_CONTROL else "10000"])
        )
        time.sleep(1)
        require_condition(str(blob_file) in Path("/proc/self/mounts").read_text(), "the FUSE mount failed")
        try:
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
            time.sleep(3)

            def download_hot_image():
                return asyncio.run(
                    fetch_paths(cluster, edge, {"/hot.iso": hot_content}, ["/hot.iso"], source_address="127.99.0.1")
                )

            require_condition(download_hot_image() == {"ok": 1}, "the idle origin does not serve hot.iso")
            swarm = Swarm(cluster, [edge], versions, 100, 2, 1_000_000, process_count=1)
            time.sleep(5)
            outcomes, initial_ticks, start_time = (
                collections.Counter(),
                cluster.get_usage(origin)["cpu_ticks"],
                time.monotonic(),
            )
            for _ in range(20):
                outcomes.update(download_hot_image())
                time.sleep(0.5)
            core_count = (
                (cluster.get_usage(origin)["cpu_ticks"] - initial_ticks) / 100 / (time.monotonic() - start_time)
            )
            require_condition(not find_violations(swarm.stop_clients()), "a client received a wrong response")
        finally:
            subprocess.run(["umount", "--lazy", blob_file], check=False)
    assert outcomes == {"ok": 20}, (
        f"20 downloads of the cached image: {dict(outcomes)}; the origin used {core_count:.2f} cores"
    )
