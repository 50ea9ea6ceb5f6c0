"""PUB-24: one publisher cannot stall all responses.

Trigger: a publisher limited to /tenant publishes a directory with 20,000 symlinks to one looping symlink of 4 kB. Then a
client requests that directory's listing 8 times, one after another.
The three origins have two workers each.
Expected: other archives are served meanwhile. Got: each such request occupies a worker thread of an origin, without
yielding, for many seconds, and requests for other archives time out or fail.
--control makes the looping symlink a short dangling one.
"""

import collections
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import enroll_publisher, run_logged
from regressions.support.http_client import get_response

MAX_OUTAGE_SECONDS = 3


@pytest.mark.bug("X4")
def test_symlink_listing_stalls_all_responses():
    def request_listings():
        for _ in range(8):
            request_time = time.monotonic()
            try:
                outcome = get_response(cluster, "/tenant/", timeout=3)[0]
            except OSError as error:
                outcome = type(error).__name__
            log_line(f"GET /tenant/ -> {outcome} after {time.monotonic() - request_time:.1f} s")

    with Cluster(origin_count=3, origin_settings=["workers=2"]) as cluster:
        cluster.publish_files({"InRelease": b"release"}, "--prefix", "/debian")
        config = enroll_publisher(cluster, "tenant", "/tenant")
        first_directory, second_directory = cluster.directory / "first", cluster.directory / "second"
        first_directory.mkdir()
        for index in range(20_000):
            (first_directory / str(index)).symlink_to("l")
        write_files(second_directory, {"d/file": b"content"})
        (second_directory / "l").symlink_to("absent" if IS_CONTROL else "d/../" * 818 + "l")
        for source_directory in (first_directory, second_directory):
            run_logged(cluster, "publish", source_directory, "--prefix", "/tenant", config=config)

        threading.Thread(target=request_listings, daemon=True).start()
        outcomes, longest_outage = collections.Counter(), 0
        start_time = last_success_time = time.monotonic()
        while time.monotonic() - start_time < 30:
            try:
                outcome = get_response(cluster, "/debian/InRelease", timeout=3)[0]
            except OSError as error:
                outcome = type(error).__name__
            outcomes[outcome] += 1
            longest_outage = max(longest_outage, time.monotonic() - last_success_time)
            if outcome == 200:
                last_success_time = time.monotonic()
                if last_success_time - start_time > 15:
                    break
            time.sleep(0.05)
        assert longest_outage < MAX_OUTAGE_SECONDS, (
            f"/debian/InRelease was unavailable for {longest_outage:.1f} s after 8 requests for /tenant/; outcomes {dict(outcomes)}"
        )
