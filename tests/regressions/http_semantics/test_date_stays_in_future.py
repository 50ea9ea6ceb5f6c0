"""K13 (PUB-16): one publish during a forward clock step leaves `Last-Modified` in the future.

Trigger: a sole origin's clock is 30 days ahead for one publish from the same machine (a publisher with the right time prevents
it). It is then corrected.
Expected: later dates are within an hour of the clock. Dates must increase, so that needs the first publish to be refused, or to get an
earlier date. Got: after three more commits the listing is still dated 30 days ahead.

This is a limit: see journal/bugs/b15-last-modified.md.
--control leaves the clock alone. Needs cc. All settings are defaults.
"""

import os
import time
from email.utils import parsedate_to_datetime

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.cluster import write_files
from regressions.support.commands import get_generation, run_checked, run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("B15", xfail=True)
def test_date_stays_in_future():
    with ConsensusCluster() as cluster:
        clock = AdjustableClock(cluster, cluster.origins)
        cluster.publish_files({"README": b"debian", "old.deb": b"package"}, "--prefix", "/debian")
        cluster.environment = clock.environment
        clock.set_offset(0 if IS_CONTROL else 30 * 86400)
        write_files(cluster.directory / "tree", {"README": b"other content with an earlier mtime"})
        os.utime(cluster.directory / "tree/README", (1_600_000_000,) * 2)
        run_logged(cluster, "publish", cluster.directory / "tree", "--prefix", "/debian")
        clock.set_offset(0)
        cluster.publish_files({"InRelease": b"good"}, "--prefix", "/debian")
        generation = get_generation(cluster)
        duration = cluster.publish_files({"InRelease": b"bad"}, "--prefix", "/debian").duration
        run_checked(cluster, "rollback", generation, "--prefix", "/debian")
        has_date = lambda: cluster.fetch_until_answered("/debian/", 10)[2]["Last-Modified"]
        require_condition(wait_until(has_date, 30), "the listing's date stays withheld")
        hours_ahead = {
            path: round(
                (
                    parsedate_to_datetime(cluster.fetch_until_answered(path, 10)[2]["Last-Modified"]).timestamp()
                    - time.time()
                )
                / 3600,
                1,
            )
            for path in ("/debian/", "/debian/InRelease")
        }
    assert max(hours_ahead.values()) <= 1, (
        f"Last-Modified is ahead of the clock by {hours_ahead} hours; a publish took {duration} s"
    )
