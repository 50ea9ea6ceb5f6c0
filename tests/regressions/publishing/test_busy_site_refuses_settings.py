"""`splitkey settings` failed on a site whose sustained publishes had taken the latest date an hour ahead of the clock.

The origin read the latest date, waited 2 s, and allowed only the next one. The publishes had always taken that.
"""

import contextlib

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.commands import apply_settings, run_settings_command
from regressions.support.http_client import fetch_when_available
from regressions.support.publish_load import PublishLoad
from regressions.support.waiting import wait_until

REDIRECT = '[[location]]\npath = "/old"\nredirect = "/hello.txt"\n'


@pytest.mark.bug("W230")
def test_busy_site_refuses_settings(cluster):
    cluster.publish_files({"index": b"0"}, "--prefix", "/busy")
    # Stands for 3,600 publishes in quick succession.
    clock = AdjustableClock(cluster, cluster.origins)
    clock.set_offset(3600)
    apply_settings(cluster, "# ahead\n")
    clock.set_offset(0)
    with contextlib.nullcontext() if IS_CONTROL else PublishLoad(cluster, "/busy", 2) as load:
        require_condition(IS_CONTROL or wait_until(lambda: load.count_commits() >= 10, 60), "no publish succeeds")
        result = run_settings_command(cluster, REDIRECT)
    assert result.returncode == 0, result.output
    assert fetch_when_available(cluster, "/old")[1]["location"] == "/hello.txt"
