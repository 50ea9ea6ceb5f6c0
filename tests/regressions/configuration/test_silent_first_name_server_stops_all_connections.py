"""AVL-6, AVL-7, REP-2: nodes reconnect by themselves after a crash or an outage.

Trigger: origins have host names, as in the deployment guide, and the first of two name servers in resolv.conf is silent.
glibc then resolves each name through the second one after 5 s. The origins crash and start again.
Expected: the site serves again, a few seconds later than usual, and a publish confirms.
Got: name resolution counts against the connection timeouts (5 s, and 1 s or less between origins), and no result is
kept. No node or command connects until the first name server returns.

"""

import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import write_files
from regressions.support.name_servers import NAME_SERVERS, HostNameCluster, silent_servers, start_name_servers
from regressions.support.waiting import wait_until

RECOVERY_TIMEOUT = 60


@pytest.mark.bug("H9")
def test_silent_first_name_server_stops_all_connections():
    start_name_servers()
    with HostNameCluster(origin_count=3) as cluster:

        def is_serving():
            return cluster.fetch_path("/hello.txt") == (200, b"hello\n")

        require_condition(wait_until(is_serving, 10, interval=0.2), "the site does not serve with host names")
        if not IS_CONTROL:
            silent_servers.add(NAME_SERVERS[0])
        start_time = time.monotonic()
        log_line(
            "origin-0.test resolves to",
            socket.gethostbyname("origin-0.test"),
            f"in {time.monotonic() - start_time:.1f} s",
        )
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins:
            cluster.start_node(origin)
        has_recovered = wait_until(is_serving, RECOVERY_TIMEOUT, interval=0.2)
        log_line({node["name"]: cluster.get_readiness(node) for node in cluster.origins + cluster.edges})
        write_files(cluster.directory / "source", {"new": b"new"})
        result = cluster.run_command("publish", cluster.directory / "source")
        log_line(result.output)
        silent_servers.clear()
        log_line("serves after the first name server returns:", wait_until(is_serving, 30, interval=0.2))
    assert has_recovered and result.returncode == 0, (
        f"the site {'serves' if has_recovered else f'is still down after {RECOVERY_TIMEOUT} s'}, and publish exited with {result.returncode}"
    )
