"""H411: a download of taken-down content stalls for 5 minutes if its origin dies.

Trigger: the edge has tags for content that it lacks. After the takedown only the serving origin has that content.
Expected: the download ends within seconds. Got: the edge retried the dead origin as during an outage.
--control kills no origin, and the download completes.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, find_serving_origin
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import wait_until


@pytest.mark.bug("H411")
def test_taken_down_download_waits_for_dead_origin():
    content = create_content("package", 100 * MIB)

    def count_copies():
        directories = [Path(origin["data_directory"]) / "blobs" for origin in cluster.origins]
        return sum(
            bool(subprocess.run(["find", directory, "-size", "+99M"], capture_output=True, check=False).stdout)
            for directory in directories
        )

    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"package": content})
        require_condition(wait_until(lambda: count_copies() == 3, 60), "every origin has the content")
        download = SlowDownload(cluster, cluster.edges[0], "/package", content, 800_000)
        require_condition(wait_until(lambda: download.offset > 4 * MIB, 60), "the edge has a reserve of tags")
        home = find_serving_origin(cluster)
        result = cluster.run_command("takedown", "/package", "--yes")
        require_condition(result.returncode == 0, result.output)
        require_condition(wait_until(lambda: count_copies() == 1, 60), "only the home has the content")
        if not IS_CONTROL:
            cluster.kill_node(home)
        # A stall ends with the client's timeout of 90 s.
        outcome = download.finish_download()
        assert outcome == "ok" if IS_CONTROL else outcome.startswith(("cut", "ConnectionResetError")), outcome
