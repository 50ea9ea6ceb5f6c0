"""PUB-24, PUB-22: while one publisher uploads 8 large files, every other publish of new content hangs.

Trigger: a publisher on a 40 Mbit/s link (TCP proxy) uploads 8 images of 128 MiB to /images. Another one, on loopback, publishes
one small file to /security.
Expected: the second publish confirms at once, or gives up after its `--timeout` of 20 s.
Got: it prints nothing and hangs until an image is complete or the first publisher is stopped. With 4 GB images that takes hours.

--control uploads 7 images. Five origins; all settings are defaults.
"""

import os
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, write_files
from regressions.support.tcp_proxies import ThrottlingProxy
from regressions.support.waiting import measure_wait_time


@pytest.mark.manual
def test_slow_upload_blocks_other_publishes():
    with Cluster(origin_count=5) as cluster:
        config_path, config_text = (
            Path(cluster.admin_config).with_name("remote.toml"),
            Path(cluster.admin_config).read_text(),
        )
        for origin in cluster.origins:
            config_text = config_text.replace(
                origin["link_address"], ThrottlingProxy(origin["link_address"], 5_000_000).address
            )
        config_path.write_text(config_text)
        for index in range(7 if IS_CONTROL else 8):
            write_files(cluster.directory / "images", {f"{index}.iso": b"%d" % index})
            os.truncate(cluster.directory / f"images/{index}.iso", 128 * MIB)
        write_files(cluster.directory / "security", {"InRelease": b"security update\n"})

        def start_publish(config, name):
            command = [cluster.program, "publish", "--config", config, cluster.directory / name, "--prefix", f"/{name}"]
            cluster.children.append(subprocess.Popen(command, env=cluster.environment))
            return cluster.children[-1]

        slow_publish = start_publish(config_path, "images")
        time.sleep(15)
        small_publish = start_publish(cluster.admin_config, "security")
        duration = measure_wait_time(lambda: small_publish.poll() is not None, 90, interval=0.02)
        require_condition(slow_publish.poll() is None, "the upload of the images is still in progress")
        if duration is not None:
            assert small_publish.returncode == 0 and duration < 35, (
                f"the small publish exited with {small_publish.returncode} after {duration:.1f} s"
            )
            return
        slow_publish.kill()
        duration = measure_wait_time(lambda: small_publish.poll() is not None, 30, interval=0.02)
        pytest.fail(
            f"the publish of 16 bytes hung for 90 s; it exited with {small_publish.returncode}, {duration or 30:.1f} s after the other publisher was killed"
        )
