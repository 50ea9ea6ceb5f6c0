"""CAT-1, AVL-1: after a restart in place, the replaced origin keeps its whole memory cache while its successor fills another.

The origin.toml of `splitkey init` says to give `tagging.memory_cache_size` about half of the machine's memory. One slow
passthrough client, whose download cannot move, keeps the replaced process for up to `drain_timeout` (1 h).
Expected: the origin's processes stay within 1.5 caches plus 350 MiB, as an edge's do. Got: two full caches.
--origins 3 has the same result. --control leaves out the slow client.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import fetch_when_available, start_passthrough_download

CACHE_SIZE_MIB = 640
OVERHEAD_MIB = 350
FILE_SIZE = 32 * MIB


def download_files(cluster, names):
    for name in names * 2:
        url = f"https://localhost:{cluster.edges[0]['port']}/{name}"
        command = ["curl", "-fsS", "--noproxy", "*", "--cacert", cluster.ca_certificate, "-o", "/dev/null", url]
        require_condition(subprocess.run(command, check=False).returncode == 0, f"curl failed for {name}")


@pytest.mark.bug("B637")
def test_restart_doubles_cache_memory():
    settings = (f"tagging.memory_cache_size={CACHE_SIZE_MIB}MiB", "concentrate_load=true")
    origin_count = get_option("--origins", 1)
    with Cluster(origin_count, origin_settings=settings, edge_settings=("cache.disk_size=64MiB",)) as cluster:
        origin, names = cluster.origins[0], [f"package-{index}" for index in range(CACHE_SIZE_MIB * MIB // FILE_SIZE)]
        for name in names:
            cluster.publish_files({name: create_content(name, FILE_SIZE)})
        download_files(cluster, names)
        usage_before = cluster.get_usage(origin)
        require_condition(
            usage_before["anonymous_mib"] > 0.8 * CACHE_SIZE_MIB, f"the cache is not full: {usage_before}"
        )
        download = None
        if not IS_CONTROL:
            download = start_passthrough_download(cluster, f"/{names[0]}", create_content(names[0], FILE_SIZE))
            time.sleep(2)
        result = cluster.restart_node(origin)
        require_condition(result.returncode == 0, result.output)
        fetch_when_available(cluster, "/hello.txt")
        download_files(cluster, names)
        time.sleep(10)
        usage_after = cluster.get_usage(origin)
        log_line("before:", usage_before, "after:", usage_after)
        require_condition(not download or download.finish_download() == "ok", "the slow download failed")
    assert usage_after["anonymous_mib"] <= 1.5 * CACHE_SIZE_MIB + OVERHEAD_MIB, (
        f"{usage_after['process_count']} processes hold {usage_after['anonymous_mib']} MiB"
        f" with tagging.memory_cache_size = {CACHE_SIZE_MIB} MiB"
    )
