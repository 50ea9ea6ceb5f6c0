"""TRF-3: an origin that was paused or cut off for over 5 s never learns what clients used or returned meanwhile.

Trigger: one of three origins is paused for 12 s. Meanwhile a client uses up its `bytes_per_day`. With `--refund`, the
pause takes 23 s, and the client instead aborts a download that began before it, and that is larger than its quota.
Expected: every origin refuses the client afterwards; with `--refund`, none does.
Got: the origin that was paused grants a second whole quota at the same edge. With `--refund`, it answers 403 until
00:00 UTC to a client that has received under a quarter of its quota.
--control pauses no origin.
"""

import collections
import signal
import socket
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content, find_serving_origin, signal_node
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path

pytestmark = pytest.mark.usefixtures("single_utc_day")

QUOTA_MIB = 32


def count_statuses(cluster, path, request_count):
    statuses = collections.Counter()
    for _ in range(request_count):
        statuses[fetch_path(cluster, path)[0]] += 1
        time.sleep(0.3)
    return statuses


def start_download(cluster, path):
    client_socket = socket.socket()
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
    client_socket.connect(("127.0.0.1", cluster.edges[0]["port"]))
    stream = cluster.tls_context.wrap_socket(client_socket, server_hostname="localhost")
    stream.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    require_condition(stream.recv(KIB).startswith(b"HTTP/1.1 200"), "the download was refused")
    return stream


@pytest.mark.bug("H643")
@pytest.mark.bug("H643", "--refund")
def test_paused_origin_loses_quota_usage():
    tests_refund = "--refund" in ARGUMENTS
    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"package": create_content(1, 8 * MIB), "image": create_content(2, 64 * MIB)})
        rules_path = cluster.directory / "rules.toml"
        rules_path.write_text(f'[[rule]]\nname = "quota"\naction = "limit"\nbytes_per_day = "{QUOTA_MIB} MiB"\n')
        run_checked(cluster, "rules", rules_path)
        # Origins copy each other's counts when the first rules arrive, which must not overlap a download.
        time.sleep(2)
        download = tests_refund and start_download(cluster, "/image")
        time.sleep(1)
        serving_origin = find_serving_origin(cluster)
        origin = next(origin for origin in reversed(cluster.origins) if origin is not serving_origin)
        if not IS_CONTROL:
            signal_node(cluster, origin, signal.SIGSTOP)
        time.sleep(3)
        if tests_refund:
            download.close()
        else:
            statuses = count_statuses(cluster, "/package", 8)
            require_condition(statuses == {200: 4, 403: 4}, f"the quota gave the statuses {statuses}")
        time.sleep(20 if tests_refund else 7)
        signal_node(cluster, origin, signal.SIGCONT)
        cluster.wait_until_ready(origin)
        time.sleep(8)
        statuses = count_statuses(cluster, "/hello.txt" if tests_refund else "/package", 30)
        log_line(statuses)
        assert statuses[403 if tests_refund else 200] == 0, f"after the pause, the statuses were {dict(statuses)}"
