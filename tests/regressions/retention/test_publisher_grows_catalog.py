"""K16, PUB-24: a publisher limited to one prefix grows every origin's memory without bound.

Trigger: 20 times, it publishes the same 5,000 symlinks with new targets of 4 kB. It uploads nothing. Then the administrator
removes the prefix. Only one generation is retained, so that retention does not explain the growth.
Expected: a refusal, or the memory is freed. Got: every publish exits 0, and a restarted origin needs about 75 MiB more for each.
--control publishes the same targets each time.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import enroll_publisher, run_checked


@pytest.mark.bug("X22")
def test_publisher_grows_catalog():
    ROUND_COUNT, MAX_GROWTH_MIB = 20, 400

    with Cluster(origin_settings=["publishing.retained_generations=1", "publishing.minimum_retention=0s"]) as cluster:
        (origin,), source_directory, config = (
            cluster.origins,
            cluster.directory / "tenant",
            enroll_publisher(cluster, "tenant", "/tenant"),
        )
        source_directory.mkdir()
        initial_mib = cluster.get_usage(origin)["anonymous_mib"]
        for round_index in range(ROUND_COUNT):
            target_path = cluster.directory / f"symlink{round_index}"
            target_path.symlink_to(f"{0 if IS_CONTROL else round_index}" + ("/" + "x" * 249) * 16)
            for index in range(5000):
                (source_directory / str(index)).unlink(missing_ok=True)
                os.link(target_path, source_directory / str(index), follow_symlinks=False)
            result = cluster.run_command("publish", source_directory, "--prefix", "/tenant", config=config)
            if result.returncode != 0:
                assert result.returncode == 1 and "no origin completed" not in result.output, (
                    f"publish {round_index} exited {result.returncode}: {result.output}"
                )
                return
            if round_index % 10 == 9:
                log_line(f"after {round_index + 1} publishes: {cluster.get_usage(origin)['anonymous_mib']} MiB")
        run_checked(cluster, "remove", "/tenant")
        time.sleep(3)
        cluster.kill_node(origin)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        time.sleep(12)
        final_mib = cluster.get_usage(origin)["anonymous_mib"]
        assert final_mib - initial_mib < MAX_GROWTH_MIB, (
            f"the origin had {initial_mib} MiB before, and has {final_mib} MiB after the removal of /tenant and a restart"
        )
