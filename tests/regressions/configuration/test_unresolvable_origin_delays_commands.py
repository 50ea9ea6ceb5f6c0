"""PUB-22: one origin whose name does not resolve delays every command by 12 s, and giving up takes 60 s.

Trigger: origins have host names, and queries for one of three get no answer. With --all, no query does.
Expected: `history` answers from another origin within 6 s; with --all, it gives up within about 35 s. Release 0.3.0 does.
Got: 12 s and 60 s, because `resolve_endpoints` waits for every name and a first lookup has no timeout.
--control answers every query.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.name_servers import HostNameCluster, silent_names, start_name_servers

IS_ALL = "--all" in ARGUMENTS


@pytest.mark.bug("B30")
@pytest.mark.bug("B30", "--all")
def test_unresolvable_origin_delays_commands():
    start_name_servers()
    with HostNameCluster(origin_count=3) as cluster:
        if not IS_CONTROL:
            silent_names.add(b"origin" if IS_ALL else b"origin-2")
        result = cluster.run_command("history")
    assert result.duration < (45 if IS_ALL else 6), (
        f"`history` exited with {result.returncode} after {result.duration} s"
    )
