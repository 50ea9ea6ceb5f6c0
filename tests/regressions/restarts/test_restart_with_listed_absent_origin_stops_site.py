"""OPS-1, AVL-1: `restart` takes a site with one or two origins down if `origins` lists a nonmember that is not running.

Trigger: the operator lists a new origin in every file, as docs/replication.md requires before `origins add`, and its
machine is not up yet. A removed origin that is still listed has the same effect. The operator then runs `restart`.
Expected: the restart is refused with no effect, or the site answers 503 only "for a moment".
Got: the check asks only the members, but the recovery after the handover waits for every listed origin. All requests fail
until an operator runs `recover --without`.
--control lists no new origin.
"""

import socket

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H8")
def test_restart_with_listed_absent_origin_stops_site():
    with Cluster(origin_count=2) as cluster, socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        for origin in [] if IS_CONTROL else cluster.origins:
            cluster.edit_config(
                origin,
                r"\Z",
                f'\n[[origins]]\naddress = "127.0.0.1:{closed_socket.getsockname()[1]}"\nname = "origin-2"\n',
            )
        result = cluster.run_command("restart", "--timeout", "30s", config=cluster.origins[0]["config"])
        log_line("restart:", result.returncode, result.output)
        status = fetch_when_available(cluster, "/hello.txt", timeout=30)[0]
        log_line(cluster.run_command("origins list").output.splitlines()[-1])
    assert status == 200, (
        f"`restart` exited with {result.returncode} after {result.duration} s; a request then got status {status}"
    )
