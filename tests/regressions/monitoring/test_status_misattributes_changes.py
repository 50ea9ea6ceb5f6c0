"""OPS-9: `status` and `history` show a command that changed no file as if it had.

W615: an unchanged publish is shown under its number with the previous command's time, author and description.
W617: `hold` counts as an archive's last change, also after a restart. --control leaves out those commands.
"""

import json
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


def get_status(cluster):
    return json.loads(run_checked(cluster, "status", "--json").stdout)


@pytest.mark.bug("W615")
def test_unchanged_publish_takes_previous_description(cluster):
    cluster.publish_files({"a": b"a"}, "--prefix", "/debian")
    cluster.publish_files({"b": b"b"}, "--prefix", "/fedora")
    expected, expected_rows = get_status(cluster)["latest_generation"], run_checked(cluster, "history").stdout
    if not IS_CONTROL:
        cluster.publish_files({"a": b"a"}, "--prefix", "/debian")
    status, rows = get_status(cluster), run_checked(cluster, "history").stdout
    assert status["latest_generation"] == expected
    assert rows.startswith(expected_rows), rows
    current_number = expected["generation"] + (not IS_CONTROL)
    assert status["generation"] == int(rows.splitlines()[-1].split()[0]) == current_number
    newest = json.loads(run_checked(cluster, "history", "--json").stdout)["generations"][-1]
    assert newest["generation"] == current_number


@pytest.mark.bug("W617")
def test_hold_counts_as_change(cluster):
    def get_change_time():
        return next(own["changed_at"] for own in get_status(cluster)["archives"] if own["prefix"] == "/debian")

    cluster.publish_files({str(index): b"a" for index in range(500)}, "--prefix", "/debian")
    expected_time = get_change_time()
    time.sleep(2)
    if not IS_CONTROL:
        run_checked(cluster, "hold", "/debian")
        run_checked(cluster, "hold", "--release", "/debian")
    assert get_change_time() == expected_time
    assert cluster.restart_node(cluster.origins[0]).returncode == 0
    assert get_change_time() == expected_time
    cluster.publish_files({"250": b"b"}, "--prefix", "/debian")
    assert wait_until(lambda: get_change_time() > expected_time, 20)
