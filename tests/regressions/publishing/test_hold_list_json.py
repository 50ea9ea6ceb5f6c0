"""`--json` never gives other output than JSON. `hold --list` ignored it and printed plain paths."""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked


@pytest.mark.bug("B230")
def test_hold_list_refuses_json(cluster):
    run_checked(cluster, "hold", "/hello.txt")
    result = cluster.run_command("hold", "--list", *["--json"] * (not IS_CONTROL))
    assert (result.returncode, result.stdout) == ((0, "/hello.txt\n") if IS_CONTROL else (2, ""))
