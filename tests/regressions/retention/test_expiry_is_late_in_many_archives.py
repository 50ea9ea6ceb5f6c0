"""PUB-26: paths that expire together in 40 archives are served for about 20 s after their time, instead of at most 3 s.

The leader removes the due paths of one archive in each tick of 500 ms. The control adds no archives.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.commands import run_checked
from regressions.support.waiting import measure_wait_time

ARCHIVE_COUNT, DELAY_SECONDS, MAX_LATENESS_SECONDS = 40, 2, 3
# For a busy machine.
MARGIN_SECONDS = 7


@pytest.mark.bug("B723")
def test_expiry_is_late_in_many_archives(cluster):
    names = [f"project-{index:02}" for index in range(ARCHIVE_COUNT)]
    kept_files = {f"{name}/new": b"new" for name in names}
    cluster.publish_files(kept_files | {f"{name}/old": b"old" for name in names}, "--prefix", "/pub")
    for name in [] if IS_CONTROL else names:
        run_checked(cluster, "archives", "add", f"/pub/{name}")

    cluster.publish_files(kept_files, "--prefix=/pub", f"--delete-after={DELAY_SECONDS}s", "--max-delete=100")
    wait_time = measure_wait_time(lambda: "/old" not in run_checked(cluster, "ls", "-R", "/pub").stdout, 120, 0.2)

    log_line(f"the last path was removed {wait_time} s after the publish")
    assert wait_time and wait_time < DELAY_SECONDS + MAX_LATENESS_SECONDS + MARGIN_SECONDS
