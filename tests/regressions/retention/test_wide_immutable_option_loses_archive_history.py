"""PUB-18: each archive keeps its newest 16 generations.

Trigger: /debian is published three times with `--prefix /debian --replace-immutable /`. Then /ubuntu is published 20 times.
`minimum_retention = "0s"` stands for waiting 48 hours.
Expected: /debian can be rolled back to its second generation. Got: all three have expired, because they count as generations of `/`.
--control passes `--replace-immutable /debian`.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import get_generation, run_logged


@pytest.mark.bug("L20")
def test_wide_immutable_option_loses_archive_history():
    with Cluster(origin_settings=["publishing.minimum_retention=0s"]) as cluster:
        for index in range(3):
            write_files(cluster.directory / "debian", {"index": b"debian %d" % index})
            result = run_logged(
                cluster,
                "publish",
                cluster.directory / "debian",
                "--prefix",
                "/debian",
                "--replace-immutable",
                "/debian" if IS_CONTROL else "/",
            )
            if result.returncode != 0:
                assert not IS_CONTROL, f"the publish was refused: {result.output}"
                return
        target_generation = get_generation(cluster) - 1
        for index in range(20):
            cluster.publish_files({"index": b"ubuntu %d" % index}, "--prefix", "/ubuntu")
        time.sleep(3)
        result = run_logged(cluster, "rollback", target_generation, "--prefix", "/debian")
        assert result.returncode == 0, (
            f"the rollback of /debian to its second newest generation exited {result.returncode}: {result.output}"
        )
