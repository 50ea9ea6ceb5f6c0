"""PUB-22, OPS-4 (B30, B36): commands wait for a majority of the origins' names, which is too many or too few.

Each argument selects a case; the default is all.
  pair:   queries for the name of one of two origins get no answer. Expected: `history` answers within 6 s. Got: after 12 s.
  hosts:  /etc/hosts has two of three origins, and the first name server is silent. Expected: `status` shows three ready origins.
--control answers every query.
"""

import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.name_servers import (
    NAME_SERVERS,
    HostNameCluster,
    silent_names,
    silent_servers,
    start_name_servers,
)
from regressions.support.waiting import wait_until


def check_pair():
    with HostNameCluster(origin_count=2) as cluster:
        if not IS_CONTROL:
            silent_names.add(b"origin-1")
        result = cluster.run_command("history")
        silent_names.clear()
    return result.duration >= 6 and f"`history` exited with {result.returncode} after {result.duration} s"


def check_hosts():
    with HostNameCluster(origin_count=3) as cluster:
        hosts_path = cluster.directory / "hosts"
        hosts_path.write_text("127.0.0.1 localhost origin-0.test origin-1.test\n")
        subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
        require_condition(
            wait_until(lambda: "3 of 3" in cluster.run_command("status").output, 20, interval=0.2),
            "an origin is not ready",
        )
        if not IS_CONTROL:
            silent_servers.add(NAME_SERVERS[0])
        lines = cluster.run_command("status").output.splitlines()
        silent_servers.clear()
    return [" ".join(line.split()) for line in lines if "Origins ready" in line and "3 of 3" not in line]


CHECKS = {"pair": check_pair, "hosts": check_hosts}


@pytest.mark.bug("B39")
def test_name_majority_delays_commands():
    start_name_servers()
    cases = [argument for argument in ARGUMENTS if argument in CHECKS] or CHECKS
    failures = {case: error for case in cases if (error := CHECKS[case]())}
    assert not failures, f"failed cases: {failures}"
