"""PUB-32: `takedown --json` does not print one JSON object.

Trigger: any takedown of a current path with `--json`; with --list, `takedown --list --json`.
Expected: standard output is JSON. Got: "withdraw  /a" before the object; with --list, the plain lines.
--control runs `remove --json`, or `hold --list --json`.
"""

import json

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.commands import run_checked


def is_json(text):
    try:
        json.loads(text)
    except ValueError:
        return False
    return True


@pytest.mark.bug("B612", xfail=True)
@pytest.mark.bug("B612", "--list", xfail=True)
def test_takedown_json_is_invalid(cluster):
    cluster.publish_files({"a": b"content"})
    result = run_checked(cluster, "remove" if IS_CONTROL else "takedown", "/a", "--json")
    if "--list" in ARGUMENTS:
        result = cluster.run_command("hold" if IS_CONTROL else "takedown", "--list", "--json")
    # Exit code 2 refuses the combination of options.
    assert result.returncode == 2 or is_json(result.stdout), result.stdout
