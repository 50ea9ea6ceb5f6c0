"""PUB-3: `--if-generation` with the newest generation of `history` or `status` exits 3 although no later one exists.

Trigger: a mirror's job publishes an unchanged tree once. The operator then reads the current generation, and passes it to
`rollback --if-generation`, three times. Nothing else runs.
Expected: exit code 0, as with release 0.3.0 and catalog format 4. --control omits the unchanged publish.
"""

import json

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.commands import run_checked


@pytest.mark.bug("B32")
def test_history_number_fails_if_generation(cluster):
    for content in [b"good", b"bad"] + ([] if IS_CONTROL else [b"bad"]):
        log_line(cluster.publish_files({"index": content}, "--prefix", "/a").output)
    log_line(run_checked(cluster, "history").output)
    log_line(run_checked(cluster, "status").output)
    exit_codes = []
    while len(exit_codes) < 3 and 0 not in exit_codes:
        current = json.loads(run_checked(cluster, "history", "--json").stdout)["generations"][-1]["generation"]
        result = cluster.run_command("rollback", 2, "--prefix", "/a", "--if-generation", current)
        log_line(f"--if-generation {current}: {result.output}")
        exit_codes.append(result.returncode)
    assert 0 in exit_codes, f"`rollback` with the newest generation of `history` exits with {exit_codes}"
