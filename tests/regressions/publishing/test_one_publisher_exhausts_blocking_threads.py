"""PUB-24: one publisher cannot stall all responses or fail others' commits.

Trigger: a publisher that may change only /other has 600 slow uploads open at each origin, on one connection each.
Expected: its excess requests are refused or queued, and other downloads and publishes continue.
Got: each upload holds one of tokio's 512 blocking threads. Every download that needs an origin's disk hangs, and so
does every other publish, while all origins report themselves ready.
"""

import contextlib
import os
import subprocess
import threading
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.fault_cluster import FaultCluster
from regressions.support.publisher_client import PublisherConnection, create_publisher_context

UPLOAD_COUNT = 100 if IS_CONTROL else 600
DOWNLOAD_TIMEOUT, PUBLISH_TIMEOUT = 20, 70


def run_slow_uploads(origin, tls_context):
    """Sends one byte of each upload every 10 s."""
    connection = PublisherConnection(origin, tls_context)
    stream_ids = [connection.start_request("/admin/publishing/upload") for _ in range(UPLOAD_COUNT)]
    header_length = (1000).to_bytes(4, "little")
    with contextlib.suppress(OSError):
        for data in [header_length] + [b"\0"] * 15:
            for stream_id in stream_ids:
                connection.state.send_data(stream_id, data)
            connection.flush_output()
            time.sleep(10)


def evict_blobs_from_page_cache(origin):
    for path in filter(Path.is_file, Path(origin["config"]).parent.glob("**/blobs/*/*")):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@pytest.mark.bug("H6")
def test_one_publisher_exhausts_blocking_threads():
    with FaultCluster(origin_count=3) as cluster:
        content = create_content("package", 3 * MIB)
        cluster.publish_files({"/debian/package": content})
        tls_context = create_publisher_context(cluster, "/other")
        time.sleep(3)
        for origin in cluster.origins:
            evict_blobs_from_page_cache(origin)
            threading.Thread(target=run_slow_uploads, args=(origin, tls_context), daemon=True).start()
        time.sleep(3)
        log_line(
            "threads and /ready:",
            [(cluster.get_usage(origin)["thread_count"], cluster.get_readiness(origin)) for origin in cluster.origins],
        )
        status, body = cluster.fetch_path("/debian/package", timeout=DOWNLOAD_TIMEOUT)
        write_files(cluster.directory / "source", {"update": b"update"})
        try:
            exit_code = cluster.run_command(
                "publish", cluster.directory / "source", "--prefix", "/debian", timeout=PUBLISH_TIMEOUT
            ).returncode
        except subprocess.TimeoutExpired:
            exit_code = f"none after {PUBLISH_TIMEOUT} s"
    assert body == content and exit_code == 0, (
        f"download: {status}; exit code of the administrator's publish: {exit_code}"
    )
