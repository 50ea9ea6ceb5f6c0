"""PUB-24: one publisher cannot stall all responses or fail others' commits.

Trigger: a publisher limited to /tenant publishes the looping symlink `l -> l/../l/../...` (4 kB), removes it, and
publishes `l` as a symlink to a directory of 300 small files. An upstream can deliver the same trees by rsync.
Expected: responses of other archives wait for well under a second (publishing.md: at most 330 ms for 2 million files).
Got: while the origins apply that commit, every request for another archive gets 503, for many seconds.
--control gives the first symlink the target `l`.
"""

import collections
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import enroll_publisher, run_logged
from regressions.support.http_client import get_response_status

MAX_OUTAGE_SECONDS = 3


@pytest.mark.bug("X4")
def test_publisher_symlink_stalls_all_responses():
    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"InRelease": b"release"}, "--prefix", "/debian")
        source_directory, config = cluster.directory / "tenant", enroll_publisher(cluster, "tenant", "/tenant")
        write_files(source_directory, {f"d/{index}": b"%d" % index for index in range(300)})
        (source_directory / "l").symlink_to("l" if IS_CONTROL else "l/../" * 818 + "l")
        run_logged(cluster, "publish", source_directory, "--prefix", "/tenant", config=config)
        run_logged(cluster, "remove", "/tenant/l", config=config)

        (source_directory / "l").unlink()
        (source_directory / "l").symlink_to("d")
        publisher = threading.Thread(
            target=lambda: run_logged(cluster, "publish", source_directory, "--prefix", "/tenant", config=config)
        )
        outcomes, longest_outage = collections.Counter(), 0
        start_time = last_success_time = time.monotonic()
        publisher.start()
        while time.monotonic() - start_time < 150:
            try:
                outcome = get_response_status(cluster, "/debian/InRelease")
            except OSError as error:
                outcome = type(error).__name__
            outcomes[outcome] += 1
            longest_outage = max(longest_outage, time.monotonic() - last_success_time)
            if outcome == 200:
                last_success_time = time.monotonic()
                if not publisher.is_alive():
                    break
            time.sleep(0.02)
        log_line(
            "CPU seconds of each origin:",
            [cluster.get_usage(origin).get("cpu_ticks", 0) / 100 for origin in cluster.origins],
        )
        assert longest_outage < MAX_OUTAGE_SECONDS, (
            f"/debian/InRelease was unavailable for {longest_outage:.1f} s during the publish of /tenant; outcomes {dict(outcomes)}"
        )
