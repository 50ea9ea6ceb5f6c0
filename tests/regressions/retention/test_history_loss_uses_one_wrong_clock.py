"""PUB-16, PUB-17: one wrong clock of three dates a loss of history.

Trigger: a client has the last version of a file. The site returns to the version before it, and the origin that records
the loss has a clock that is 10 days behind. The first argument is `recover`, `restore` or `bootstrap`.
Expected: the file is dated an hour ahead. Got: the lost version's date or an earlier one, so clients keep that version.
--ahead has that clock 10 days ahead, which left every date as far in the future.
--control gives that origin the right time. Needs cc.
"""

import shutil
import time
from email.utils import parsedate_to_datetime
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster

CLOCK_ERROR = 10 * 86_400


@pytest.mark.bug("W42", "recover")
@pytest.mark.bug("W42", "recover", "--ahead")
@pytest.mark.bug("W42", "restore")
@pytest.mark.bug("W42", "bootstrap")
@pytest.mark.bug("W42", "bootstrap", "--ahead")
def test_history_loss_uses_one_wrong_clock():
    COMMAND = ARGUMENTS[0]

    with ConsensusCluster(3, 1) as cluster:
        # The credentials are only seconds old, so the right time is the later one.
        clock, first_origin = AdjustableClock(cluster, []), cluster.origins[0]
        clock.set_offset(CLOCK_ERROR)
        right_offset, wrong_environment, right_environment = CLOCK_ERROR, cluster.environment, clock.environment
        if "--ahead" in ARGUMENTS:
            right_offset, wrong_environment, right_environment = 0, clock.environment, cluster.environment
        if IS_CONTROL:
            wrong_environment = right_environment

        def stop_origins():
            for origin in cluster.origins:
                cluster.kill_node(origin)

        def start_origins():
            for origin in cluster.origins:
                cluster.environment = wrong_environment if origin is first_origin else right_environment
                cluster.start_node(origin)

        def get_date(expected_body):
            for origin in cluster.origins:
                cluster.wait_until_ready(origin)
            status, body, headers = cluster.fetch_until_answered("/index", 60)
            require_condition(body == expected_body, f"/index has status {status} and body {body}")
            return parsedate_to_datetime(headers["Last-Modified"]).timestamp()

        stop_origins()
        start_origins()
        # The later version has no later modification time, so it gets the time of its publish.
        write_files(cluster.directory, {"lost/index": b"lost", "earlier/index": b"earlier"})
        run_checked(cluster, "publish", cluster.directory / "earlier")
        get_date(b"earlier")
        run_checked(cluster, "backup", cluster.directory / "backup")
        stop_origins()
        for origin in cluster.origins:
            shutil.copytree(Path(origin["data_directory"], "catalog"), cluster.directory / origin["name"])
        start_origins()
        run_checked(cluster, "publish", cluster.directory / "lost")
        lost_date = get_date(b"lost")

        stop_origins()
        for origin in cluster.origins:
            if COMMAND == "recover":
                shutil.rmtree(Path(origin["data_directory"], "catalog"))
                shutil.move(cluster.directory / origin["name"], Path(origin["data_directory"], "catalog"))
            else:
                cluster.erase_disk(origin)
        if COMMAND == "restore":
            cluster.environment = wrong_environment
            run_checked(
                cluster, "restore", "--replace-site", cluster.directory / "backup", config=first_origin["config"]
            )
        start_origins()
        if COMMAND == "recover":
            for origin in cluster.origins:
                cluster.wait_until_ready(origin)
            run_checked(cluster, "recover", "--accept-data-loss", config=cluster.create_admin_config([first_origin]))
        elif COMMAND == "bootstrap":
            run_checked(cluster, "bootstrap", "--replace-site")
            run_checked(cluster, "publish", cluster.directory / "earlier")
        date = get_date(b"earlier")
    lead = round(date - time.time() - right_offset)
    assert date > lost_date and 3000 < lead < 3700, (
        f"the date is {round(date - lost_date)} s after the lost version's, and {lead} s ahead of the right time"
    )
