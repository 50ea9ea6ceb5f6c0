"""OPS-3, CACHE-1: an edge whose cache disk hangs stays ready, and its downloads stall although the origin has the files.

Trigger: the cache directory is a bindfs mount whose process gets SIGSTOP, like a disk that stops answering. The edge has restarted,
so its memory tier is empty.
Expected: the edge fills the files again, or its /ready is 503. Got: no download ends in 60 s, and /ready is 200.

--control does not stop it. Needs root and bindfs.
"""

import collections
import json
import signal
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


@pytest.mark.bug("H12")
def test_hung_cache_disk_stalls_downloads():
    with ConsensusCluster() as cluster:
        edge, files = cluster.edges[0], {f"/{index}.deb": create_content(index, 3 * MIB) for index in range(10)}
        cache_directory, backing_directory = Path(edge["data_directory"], "cache"), cluster.directory / "backing"

        def restart_edge():
            cluster.kill_node(edge)
            cluster.start_node(edge)
            cluster.wait_until_ready(edge)

        cluster.publish_files(files)
        cluster.kill_node(edge)
        cache_directory.rename(backing_directory)
        cache_directory.mkdir()
        file_system = subprocess.Popen(["bindfs", "-f", backing_directory, cache_directory])
        try:
            require_condition(wait_until(cache_directory.is_mount, 5), "bindfs did not mount")
            restart_edge()
            for _ in range(3):
                fetch_responses(cluster, files)
                time.sleep(1)
            restart_edge()
            require_condition(
                cluster.sum_metrics(edge, "cache_disk_used") > 20 * MIB, "the files are not on the edge's disk"
            )
            if not IS_CONTROL:
                file_system.send_signal(signal.SIGSTOP)
            statuses = collections.Counter(status for status, _ in fetch_responses(cluster, files, timeout=60))
            is_ready = cluster.is_ready(edge)
            problems = [
                problem["kind"] for problem in json.loads(cluster.run_command("status", "--json").stdout)["problems"]
            ]
        finally:
            file_system.send_signal(signal.SIGCONT)
            cluster.kill_node(edge)
            file_system.terminate()
            file_system.wait()
    assert statuses.keys() == {200} or not is_ready, (
        f"10 downloads gave {dict(statuses)}; the edge is ready: {is_ready}; status reports {problems}"
    )
