"""PUB-4, PUB-14 and PUB-24: a takedown in one archive fails a publish of another that is in progress.

Trigger: while /ubuntu uploads a tree that has a copy of /debian/file, the administrator takes /debian/file down.
Expected: the publish is confirmed, and the copy gives 404. Got: it retries its commit for 20 s, and exits 1 with
"cannot fetch 1 blobs ... or has no disk space for them".
--control takes the file down before the publish starts.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response_status
from regressions.support.tcp_proxies import ThrottledLinks


@pytest.mark.bug("B7")
def test_takedown_fails_concurrent_publish():
    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"file": b"infringing"}, "--prefix", "/debian")
        write_files(cluster.directory / "ubuntu", {"copy": b"infringing", "update.deb": create_content(0, 20_000_000)})
        if IS_CONTROL:
            run_checked(cluster, "takedown", "/debian/file")
        links = ThrottledLinks(cluster, 4e6)
        publisher = subprocess.Popen(
            [cluster.program, "publish", "--config", links.config, cluster.directory / "ubuntu", "--prefix", "/ubuntu"],
            env=cluster.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        cluster.children.append(publisher)
        while sum(links.byte_counts) < MIB:
            require_condition(publisher.poll() is None, "the publish ended early")
            time.sleep(0.01)
        if not IS_CONTROL:
            run_checked(cluster, "takedown", "/debian/file")
        output = " ".join(publisher.communicate(timeout=120)[0].split())
        statuses = get_response_status(cluster, "/ubuntu/update.deb"), get_response_status(cluster, "/ubuntu/copy")
        assert publisher.returncode == 0 and statuses == (200, 404), (
            f"publish exited {publisher.returncode}; update.deb and the copy give {statuses}: {output[:200]}"
        )
