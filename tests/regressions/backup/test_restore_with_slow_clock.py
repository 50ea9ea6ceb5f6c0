"""PUB-17: a sole origin whose clock is slow restores a file with a date that precedes its lost version's.

A client that compares dates then keeps the lost version. The restoring machine's clock is 10 days behind.
With --old-backup, the backup is older than that, so nothing on the machine shows the error.
Expected: a refusal, or a later date. --control gives the machine the right time. Needs cc.
"""

from email.utils import parsedate_to_datetime

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.cluster import write_files
from regressions.support.commands import crash_and_start_origins, erase_origins, run_checked, run_logged, start_origins
from regressions.support.consensus import ConsensusCluster

CLOCK_ERROR = 10 * 86_400


@pytest.mark.bug("W750")
@pytest.mark.bug("W751", "--old-backup", xfail=True)
def test_restore_with_slow_clock():
    with ConsensusCluster(1, 1) as cluster:
        backup, config = cluster.directory / "backup", cluster.origins[0]["config"]
        # The credentials are only seconds old, so the right time is the later one.
        clock, slow_environment = AdjustableClock(cluster, []), cluster.environment
        clock.set_offset(CLOCK_ERROR)

        def get_date(expected_body):
            status, body, headers = cluster.fetch_until_answered("/index", 60)
            require_condition(body == expected_body, f"/index has status {status} and body {body}")
            return parsedate_to_datetime(headers["Last-Modified"]).timestamp()

        # The later version has no later modification time, so it gets the time of its publish.
        write_files(cluster.directory, {"lost/index": b"lost", "earlier/index": b"earlier"})
        run_checked(cluster, "publish", cluster.directory / "earlier")
        cluster.environment = slow_environment if "--old-backup" in ARGUMENTS else clock.environment
        run_checked(cluster, "backup", backup)
        cluster.environment = clock.environment
        crash_and_start_origins(cluster)
        run_checked(cluster, "publish", cluster.directory / "lost")
        lost_date = get_date(b"lost")

        erase_origins(cluster)
        cluster.environment = clock.environment if IS_CONTROL else slow_environment
        result = run_logged(cluster, "restore", "--replace-site", backup, config=config)
        if result.returncode != 0:
            assert "set the clock" in result.stderr and not IS_CONTROL
            run_checked(cluster, "restore", "--replace-site", "--trust-clock", backup, config=config)
            erase_origins(cluster)
            cluster.environment = clock.environment
            run_checked(cluster, "restore", "--replace-site", backup, config=config)
        start_origins(cluster)
        date = get_date(b"earlier")
    assert date > lost_date, f"the date is {lost_date - date} s before the lost version's"
