"""PUB-19, REP-1: a crash of a sole origin's new process affects a request that the replaced one gets after the handover.

Trigger: the only origin restarts in place, and the replaced process starts a `passthrough` response. The new process is killed
and started again, and the file is replaced without retention.
Expected: the blob stays, and the download finishes. Got: an audit deletes the blob.
With --refusal, the request arrives after the kill. Expected: 503 in about `barrier_timeout`. Got: it takes 15 s.
--pause then pauses the new process instead. --control kills nothing.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, kill_successor
from regressions.support.disks import get_blob_path
from regressions.support.http_client import PipelinedDownload, create_passthrough_context
from regressions.support.waiting import measure_wait_time

SETTINGS = [
    "http.request_timeout=2m",
    "publishing.retained_generations=1",
    "publishing.minimum_retention=0s",
    "publishing.audit_interval=1s",
]


def pause_process(pid):
    """`kill` returns before the threads have stopped, and until then they still answer."""
    os.kill(pid, signal.SIGSTOP)

    def is_stopped():
        try:
            return all("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
        except OSError:
            return False

    require_condition(measure_wait_time(is_stopped, 30, interval=0.01) is not None, f"process {pid} did not stop")


@pytest.mark.bug("B51", "--refusal")
@pytest.mark.bug("B51", "--refusal", "--pause", xfail=True, strict=False)
@pytest.mark.bug("H94")
def test_successor_crash_affects_late_request():
    files = {"package": create_content(1, 60 * MIB), "unread": create_content(2, 2 * MIB)}

    with Cluster(origin_settings=SETTINGS) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files(files)
        cluster.tls_context = create_passthrough_context(cluster)
        download = PipelinedDownload(cluster, "/package", files["package"])
        replaced_pids = cluster.list_pids(origin)
        result = cluster.restart_node(origin)
        require_condition(result.returncode == 0, result.output)
        if "--refusal" in ARGUMENTS and not IS_CONTROL:
            if "--pause" in ARGUMENTS:
                pause_process(max(set(cluster.list_pids(origin)).difference(replaced_pids)))
            else:
                kill_successor(cluster, origin, replaced_pids)
            start_time = time.monotonic()
            download.finish_request(expected_status=503)
            delay = time.monotonic() - start_time
            assert delay < 10, f"the 503 took {delay:.1f} s"
            return
        download.finish_request()
        time.sleep(3)
        if not IS_CONTROL:
            kill_successor(cluster, origin, replaced_pids)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        cluster.publish_files(dict.fromkeys(files, b"new"))
        cluster.publish_files({"other": b"new"})
        audit_delay = measure_wait_time(lambda: not get_blob_path(origin, files["unread"]).exists(), 120, interval=0.02)
        require_condition(audit_delay is not None, "no audit deleted the unread file")
        time.sleep(2)
        is_kept = get_blob_path(origin, files["package"]).exists()
        outcome = download.finish_download()
    assert is_kept and outcome == "ok", f"the blob was kept: {is_kept}; the download's outcome is {outcome}"
