"""PUB-24, ADM-2, AVL-2: one publisher's slow uploads stall every download that needs the origin's disk.

Trigger: a sole origin on ext4 has just booted, so its page cache is empty. A publisher limited to /images has 18 overlapping
cron jobs, each uploading the same 8 images of 70 MB at 2 MB/s. Clients request packages of another archive.
Expected: 200, or 503 at once. Got: no response within 30 s, while /ready is 200. Each stripe of an upload holds one of the 512
blocking threads, which lookups and fills need too.

--control has 3 jobs. Needs root. All settings are defaults.
"""

import collections
import os
import shutil
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content, start_command, write_files
from regressions.support.commands import enroll_publisher
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.http_client import fetch_responses
from regressions.support.tcp_proxies import ThrottledLinks
from regressions.support.waiting import wait_until


@pytest.mark.bug("H6")
def test_concurrent_uploads_stall_cold_downloads():
    with ConsensusCluster() as cluster, use_loop_disks(cluster, cluster.origins, 1500 * MIB) as (disk,):
        origin, image_directory = cluster.origins[0], cluster.directory / "images"
        packages = {f"/debian/{index}.deb": create_content(index, MIB) for index in range(20)}
        cluster.publish_files(packages)
        cluster.kill_node(origin)
        disk.unmount_disk(), disk.mount_disk()
        cluster.restart_origins()
        for index in range(8):
            write_files(image_directory, {f"{index}.iso": b"%d" % index})
            os.truncate(image_directory / f"{index}.iso", 70_000_000)
        config = enroll_publisher(cluster, "images", "/images")
        cluster.environment["RAYON_NUM_THREADS"] = cluster.environment["TOKIO_WORKER_THREADS"] = "2"
        jobs = []
        for index in range(3 if IS_CONTROL else 18):
            job_config = shutil.copy(ThrottledLinks(cluster, 2e6, config).config, f"{config}.{index}")
            jobs.append(start_command(cluster, "publish", image_directory, "--prefix", "/images", config=job_config))
            time.sleep(0.5)
        wait_until(lambda: cluster.get_usage(origin)["thread_count"] > 540, 20 if IS_CONTROL else 60, interval=1)
        time.sleep(5)
        log_line("origin:", cluster.get_usage(origin))
        start_time = time.monotonic()
        statuses = collections.Counter(status for status, _ in fetch_responses(cluster, packages))
        duration, running_count = time.monotonic() - start_time, sum(job.poll() is None for job in jobs)
        assert statuses.keys() <= {200, 503}, (
            f"with {running_count} uploads running, 20 packages gave {dict(statuses)} in {duration:.1f} s; /ready: {cluster.is_ready(origin)}"
        )
