"""H230: clients' kept-alive connections stay on an edge that steering has left.

Trigger: one of four edges claims a slow disk, while apt and a slow download use it.
Expected: the origin ends that edge's kept-alive connection and no other edge's, cuts no response, and apt succeeds.
"""

import contextlib
import http.client
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload
from regressions.support.mock_edge import send_edge_request
from regressions.support.programs import create_repository, run_client
from regressions.support.waiting import wait_until

# `DiskFaults { slow_index: Some(0), lost_indexes: [] }`
SLOW_DISK_CLAIM = bytes([1, 0, 0])
PACKAGE_SIZES = [KIB, 30 * KIB, 300 * KIB, 3 * MIB] * 10
DRAIN_COUNT = 4
TIMEOUT_SECONDS = 60


@pytest.mark.bug("H230")
def test_slow_edge_is_drained():
    with Cluster(1, 4) as cluster, ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        [origin], [slow_edge, other_edge, *_] = cluster.origins, cluster.edges
        image, stop_event = create_content("image", 16 * MIB), threading.Event()
        packages = [create_content(index, size) for index, size in enumerate(PACKAGE_SIZES)]
        cluster.publish_files(create_repository("/apt", packages) | {"/image": image})
        stack.callback(stop_event.set)

        def open_connection(edge):
            connection = http.client.HTTPSConnection("localhost", edge["port"], context=cluster.tls_context)
            return stack.enter_context(contextlib.closing(connection))

        def is_closed(connection):
            try:
                connection.request("GET", "/hello.txt")
                response = connection.getresponse()
            except (ConnectionError, ssl.SSLEOFError):
                return True
            assert response.read() == b"hello\n"
            return response.will_close

        def run_apt():
            results = []
            while not stop_event.is_set():
                results.append(run_client(cluster, "apt", f"https://localhost:{slow_edge['port']}/apt", len(packages)))
            return results

        def is_drained(connection):
            send_edge_request(origin, slow_edge, "POST", "/edge/disk-faults", SLOW_DISK_CLAIM)
            assert not is_closed(other_connection)
            return is_closed(connection)

        download = SlowDownload(cluster, slow_edge, "/image", image)
        apt_runs = [executor.submit(run_apt) for _ in range(2)]
        other_connection = open_connection(other_edge)
        # The intervals between drains double, so the last of these takes a few seconds.
        for _ in range(DRAIN_COUNT):
            connection = open_connection(slow_edge)
            assert wait_until(lambda connection=connection: is_drained(connection), TIMEOUT_SECONDS, 0.2)
        stop_event.set()
        assert download.finish_download() == "ok"
        assert [output for run in apt_runs for exit_code, output in run.result() if exit_code] == []
