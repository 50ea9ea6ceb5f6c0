"""AVL-2, AVL-3: garbage collection cuts a long download that had all its tags when its origin stopped.

Trigger: three origins and a cold edge. A client reads 40 MiB of a 160 MiB image quickly, so all of it is tagged, and
continues at 30 kB/s. Each origin in turn is stopped with SIGTERM (with --kill, SIGKILL) and started. The image is then
replaced; the `publishing.*` settings only make its generation expire sooner. This takes 12 minutes, because the
descriptor's idle timeout of 10 minutes is a constant.
Expected: the download completes.
Got: no origin renews the descriptor, the audits delete the blob, and the download is cut.

--control stops no origin.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import wait_until

SETTINGS = (
    "publishing.retained_generations=1",
    "publishing.minimum_retention=1s",
    "publishing.audit_interval=3s",
    "workers=2",
)


@pytest.mark.manual
def test_fully_tagged_download_loses_its_pin():
    with ConsensusCluster(3, 1, origin_settings=SETTINGS) as cluster:
        content = create_content("image", 160 * MIB)
        cluster.publish_files({"image.iso": content})
        download = SlowDownload(cluster, cluster.edges[0], "/image.iso", content, 6_000_000)
        wait_until(lambda: download.offset > 40 * MIB, 60)
        download.bytes_per_second = 30_000
        time.sleep(5)
        for origin in [] if IS_CONTROL else cluster.origins:
            cluster.kill_node(origin) if "--kill" in ARGUMENTS else cluster.stop_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
            time.sleep(3)
        cluster.publish_files({"image.iso": b"the next release"})
        start_time = time.monotonic()
        wait_until(
            lambda: not any(get_blob_path(origin, content).exists() for origin in cluster.origins), 660, interval=5
        )
        copy_count = sum(get_blob_path(origin, content).exists() for origin in cluster.origins)
        log_line(
            f"{time.monotonic() - start_time:.0f} s after the publish: {copy_count} copies, offset {download.offset}, outcome {download.outcome}"
        )
        require_condition(download.outcome is None, "the download ended before the audit")
        outcome = download.finish_download()
    assert outcome == "ok", f"the download's outcome is {outcome!r}; {copy_count} origins had kept its blob"
