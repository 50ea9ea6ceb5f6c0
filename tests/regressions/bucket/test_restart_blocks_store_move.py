"""BKT-2: after a restart in place, `store move local` waits for an hour for a response that has ended.

Trigger: a file is being downloaded while its origin restarts in place. The download ends, the replaced process exits, and
the file is replaced and expires. The case shortens retention; thinning expires a generation too.
Expected: `store move local` finishes, because nothing reads that file.
Got: it prints "a response still reads a replaced file from the bucket" until `drain_timeout` (1 h) after the restart.
--control restarts the origin after the download has ended.
"""

import subprocess
import time

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, find_serving_origin, start_command
from regressions.support.commands import get_history, run_checked
from regressions.support.http_client import start_passthrough_download
from regressions.support.waiting import wait_until


@pytest.mark.bug("B635", xfail=True)
def test_restart_blocks_store_move():
    with S3Server() as server, BucketCluster(server, origin_settings=PROMPT_COLLECTION) as cluster:
        content = create_content(1, 20 * MIB)
        cluster.publish_files({"image.iso": content})
        download = start_passthrough_download(cluster, "/image.iso", content)
        origin = find_serving_origin(cluster)
        if IS_CONTROL:
            download.finish_download()
            time.sleep(3)
        run_checked(cluster, "restart", config=origin["config"])
        require_condition(download.finish_download() == "ok", download.outcome)
        require_condition(wait_until(lambda: len(cluster.list_pids(origin)) == 1, 30), "the replaced process runs")
        cluster.publish_files({"image.iso": b"new"})
        has_expired = wait_until(lambda: len(get_history(cluster)["generations"]) == 1, 20)
        require_condition(has_expired, "the earlier generation is retained")

        move = start_command(cluster, "store move", "local")
        try:
            output, _ = move.communicate(timeout=20)
        except subprocess.TimeoutExpired:
            move.kill()
            output, _ = move.communicate()
        assert move.returncode == 0, output
