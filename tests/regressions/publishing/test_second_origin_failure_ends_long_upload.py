"""PUB-22: commands move to another origin on failure, and give up only after 20 s of failing.

Trigger: a publish uploads one image for 35 s (70 MB at 2 MB/s). The origin that receives it crashes and is started again.
After 22 s of healthy uploading to a second origin, that one crashes too, as in a rolling reboot. A majority runs throughout.
Expected: the publish moves to a healthy origin and exits 0. Got: exit 1 at once, "no origin completed the request within 20s".
--control leaves the first crash out.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.tcp_proxies import ThrottledLinks


@pytest.mark.bug("B7")
def test_second_origin_failure_ends_long_upload():
    with Cluster(origin_count=3) as cluster:
        write_files(cluster.directory / "images", {"live.iso": create_content(0, 70_000_000)})
        links = ThrottledLinks(cluster, 2e6)
        upload = subprocess.Popen(
            [cluster.program, "publish", "--config", links.config, cluster.directory / "images", "--prefix", "/images"],
            env=cluster.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        cluster.children.append(upload)

        def crash_receiving_origin():
            earlier_counts = list(links.byte_counts)
            time.sleep(2)
            increases = [count - earlier for count, earlier in zip(links.byte_counts, earlier_counts)]
            require_condition(max(increases) > MIB, "no upload is in progress")
            origin = cluster.origins[increases.index(max(increases))]
            log_line(f"killing and starting {origin['name']}")
            cluster.kill_node(origin)
            cluster.start_node(origin)
            return origin

        time.sleep(1)
        if not IS_CONTROL:
            cluster.wait_until_ready(crash_receiving_origin())
        time.sleep(20)
        crash_receiving_origin()
        crash_time = time.monotonic()
        output = " ".join(upload.communicate(timeout=120)[0].split())
        assert upload.returncode == 0, (
            f"publish exited {upload.returncode}, {time.monotonic() - crash_time:.1f} s after the last crash: {output}"
        )
