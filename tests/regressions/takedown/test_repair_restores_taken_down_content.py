"""PUB-15: origins fetch taken-down content again, and keep it after the last response has ended.

Trigger: `takedown` while one client downloads the file through a cold edge. The two origins without that response delete the
blob. The edge's next fills reach them, the failed reads count as damage, and repair copies the blob back from the third origin.
Expected: no origin has the content 1 s after the download ends.
Got: two origins have the whole file until their next audit (10 min).

--control finishes the download before the takedown. All settings are defaults.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import get_blob_path
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("X16")
def test_repair_restores_taken_down_content():
    with Cluster(origin_count=3) as cluster:
        content = create_content("leaked", 100 * MIB)
        cluster.publish_files({"leaked.bin": content})
        blob_paths = {origin["name"]: get_blob_path(origin, content) for origin in cluster.origins}

        def list_holders():
            return [name for name, path in blob_paths.items() if path.exists()]

        require_condition(
            measure_wait_time(lambda: len(list_holders()) == 3, 30, interval=0.02) is not None,
            "every origin has the file",
        )
        download = SlowDownload(cluster, cluster.edges[0], "/leaked.bin", content, bytes_per_second=1_000_000)
        time.sleep(1)
        if IS_CONTROL:
            download.finish_download()
        takedown_time = time.time()
        result = cluster.run_command("takedown", "/leaked.bin")
        require_condition(result.returncode == 0, result.output)
        measure_wait_time(lambda: len(list_holders()) <= 1, 2, interval=0.02)
        log_line("after the takedown, the content is on", list_holders())
        download.bytes_per_second = download.bytes_per_second and 10_000_000
        download.thread.join()
        log_line("the download has ended:", download.outcome)
        duration = measure_wait_time(lambda: not list_holders(), 60, interval=0.02)
        if duration is not None:
            assert duration < 5, f"the content was deleted {duration:.1f} s after the last response"
            return
        rewritten = [
            name
            for name in list_holders()
            if blob_paths[name].stat().st_mtime > takedown_time
            and blob_paths[name].read_bytes()[: len(content)] == content
        ]
        pytest.fail(
            f"60 s after the last response, the content is on {list_holders()}; written again after the takedown on {rewritten}"
        )
