"""PUB-24: with a bucket, the second of a credential's slow publishes of large files fails, which release 0.5.0 served.

Trigger: no fault. One credential runs two publishes of files of 60 MiB over 16 Mbit/s to each origin. Their 16 packs for each
origin need 960 MiB of its upload memory.
Expected: both keep uploading. Got: the credential's share was 819 MiB, and one exited with 1 after about 110 s.
--control runs one publish.
"""

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, start_command
from regressions.support.commands import enroll_publisher
from regressions.support.tcp_proxies import ThrottledLinks
from regressions.support.waiting import wait_until


def write_sparse_files(directory):
    directory.mkdir()
    for index in range(30):
        with open(directory / str(index), "wb") as file:
            file.write(file.name.encode())
            file.truncate(60 * MIB)


@pytest.mark.manual
@pytest.mark.bug("B1441")
def test_two_slow_publishes_exceed_upload_share(tmp_path):
    with S3Server() as server, DeployedBucketCluster(server) as cluster:
        links = ThrottledLinks(cluster, 2_000_000, enroll_publisher(cluster, "slow", "/slow"))
        publishes = []
        for name in ["a"] if IS_CONTROL else ["a", "b"]:
            write_sparse_files(tmp_path / name)
            arguments = (tmp_path / name, "--prefix", f"/slow/{name}")
            publishes.append(start_command(cluster, "publish", *arguments, config=links.config))
        wait_until(lambda: any(publish.poll() is not None for publish in publishes), 170)
        require_condition(min(links.byte_counts) > 15_000_000, "the uploads have not started")
        assert [publish.communicate()[0] for publish in publishes if publish.poll() is not None] == []
