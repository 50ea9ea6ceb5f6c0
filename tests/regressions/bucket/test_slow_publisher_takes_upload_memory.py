"""PUB-24: with a bucket, two publishes over a slow link make every other credential's publish fail.

An origin reserves a pack's whole size, of 1 GiB for all uploads, as soon as the pack's header arrives. One credential runs
two large publishes over 16 Mbit/s to each origin; their 16 packs of 64 MiB for each origin hold that memory for minutes. A
publish of 20 MiB by another credential then exits 1. In the control, only one slow publish runs.
"""

import random

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content, start_command
from regressions.support.commands import enroll_publisher
from regressions.support.tcp_proxies import ThrottledLinks
from regressions.support.waiting import wait_until


def write_sparse_files(directory, count, max_size):
    directory.mkdir()
    sizes = random.Random(directory.name)
    for index in range(count):
        with open(directory / f"package-{index}", "wb") as file:
            file.write(file.name.encode())
            file.truncate(sizes.randrange(1024, max_size))


@pytest.mark.bug("H602", xfail=True)
def test_slow_publisher_takes_upload_memory(tmp_path):
    with S3Server() as server, BucketCluster(server) as cluster:
        links = ThrottledLinks(cluster, 2_000_000, enroll_publisher(cluster, "slow", "/slow"))
        other_config = enroll_publisher(cluster, "other", "/other")
        cluster.publish_files({"index": b"old index"}, "--prefix", "/other")
        slow_publishes = []
        for name in ["a"] if IS_CONTROL else ["a", "b"]:
            write_sparse_files(tmp_path / name, 1700, 2 * MIB)
            arguments = (tmp_path / name, "--prefix", f"/slow/{name}")
            slow_publishes.append(start_command(cluster, "publish", *arguments, config=links.config))
        require_condition(wait_until(lambda: min(links.byte_counts) > 15_000_000, 60), "the uploads have not started")
        files = {"index": create_content("index", 20 * MIB)}
        publish = cluster.start_publish(files, "--prefix", "/other", config=other_config)
        output = publish.communicate()[0]
        log_line(f"exit codes of the slow publishes: {[process.poll() for process in slow_publishes]}")
        assert publish.returncode == 0, output
