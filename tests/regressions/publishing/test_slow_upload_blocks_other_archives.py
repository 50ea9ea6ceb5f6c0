"""PUB-24 and PUB-4: one publisher's slow upload blocks the publishes of every other archive.

Trigger: a publisher limited to /images uploads 8 images of 70 MB over a link of 3 MB/s (about 3 minutes). Meanwhile, a
publisher limited to /security publishes one file of 15 bytes.
Expected: that publish is confirmed within seconds. Got: it hangs, past its --timeout, for as long as the 8 uploads run.
There are five origins. With three, it needs both publishers to upload to the same origin.
--control uploads 3 images.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.commands import enroll_publisher, run_logged
from regressions.support.tcp_proxies import ThrottledLinks

TIMEOUT_SECONDS = 60


@pytest.mark.bug("H5")
def test_slow_upload_blocks_other_archives():
    with Cluster(origin_count=5) as cluster:
        image_directory, security_directory = cluster.directory / "images", cluster.directory / "security"
        for index in range(3 if IS_CONTROL else 8):
            write_files(image_directory, {f"{index}.iso": create_content(index, 1_000_000) * 70})
        write_files(security_directory, {"InRelease": b"security update"})
        links = ThrottledLinks(cluster, 3e6, enroll_publisher(cluster, "images", "/images"))
        upload = subprocess.Popen(
            [cluster.program, "publish", "--config", links.config, image_directory, "--prefix", "/images"],
            env=cluster.environment,
        )
        cluster.children.append(upload)
        while sum(links.byte_counts) < 30 * MIB:
            require_condition(upload.poll() is None, "the upload ended early")
            time.sleep(0.1)
        try:
            result = run_logged(
                cluster,
                "publish",
                security_directory,
                "--prefix",
                "/security",
                config=enroll_publisher(cluster, "security", "/security"),
                timeout=TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired:
            pytest.fail(
                f"the publish of 15 bytes at /security had not ended after {TIMEOUT_SECONDS} s; /images had uploaded {[count // MIB for count in links.byte_counts]} MiB"
            )
        require_condition(upload.poll() is None, "the upload ended early")
        assert result.returncode == 0 and result.duration < 20, (
            f"the publish of 15 bytes at /security exited {result.returncode} after {result.duration} s"
        )
