"""TRF-3: after a restart in place, an origin counts an aborted download whole, and refuses the client until 00:00 UTC.

Trigger: a rule with a rate and a quota, as in the manual. The origin of a running download is restarted in place, so the
download stays with the replaced process. The client aborts it after under a quarter of its quota.
Expected: "an aborted one counts what was sent", so the client's later requests get 200.
Got: the new process has copied the reservation of the whole file, and never gets the refund. It answers 403.
--control restarts no origin.
"""

import collections
import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content, find_serving_origin
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path

RULES = '[[rule]]\nname = "images"\naction = "limit"\nbytes_per_second = "200 kB"\nbytes_per_day = "32 MiB"\n'


@pytest.mark.bug("H643", xfail=True)
def test_restart_loses_quota_refund():
    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"image": create_content("image", 64 * MIB)})
        (rules_path := cluster.directory / "rules.toml").write_text(RULES)
        run_checked(cluster, "rules", rules_path)
        # Origins copy each other's counts when the first rules arrive, which must not overlap a download.
        time.sleep(2)
        client_socket = socket.create_connection(("127.0.0.1", cluster.edges[0]["port"]))
        with cluster.tls_context.wrap_socket(client_socket, server_hostname="localhost") as stream:
            stream.sendall(b"GET /image HTTP/1.1\r\nHost: localhost\r\n\r\n")
            require_condition(stream.recv(KIB).startswith(b"HTTP/1.1 200"), "the download was refused")
            time.sleep(1)
            if not IS_CONTROL:
                run_checked(cluster, "restart", config=find_serving_origin(cluster)["config"])
            time.sleep(3)
            require_condition(stream.recv(KIB), "the download has ended")
        time.sleep(5)
        statuses = collections.Counter(fetch_path(cluster, "/hello.txt")[0] for _ in range(30))
        log_line(statuses)
        assert statuses[403] == 0, f"after the abort, the statuses were {dict(statuses)}"
