"""AVL-4: a download that is 10 s old is closed during a short pause of its origin, because its client sent another request.

Trigger: 12 `passthrough` downloads run at 3 MB/s. After 9 s each client pipelines a second request, and 1 s
later one of three origins pauses for 6 s.
Expected: downloads older than 3 s wait for up to 5 minutes.
Got: any input restarts the age, so the edge closes that origin's downloads inside their bodies.
`--control` omits the second request.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.record_client import RecordClient

CLIENT_COUNT, BYTES_PER_SECOND, READ_LENGTH = 12, 3_000_000, 100_000


@pytest.mark.bug("H21")
def test_pipelined_request_makes_download_young():
    CONTENT = create_content("file", 60_000_000)

    def run_download(client, start_time):
        """Returns whether the whole body arrived."""
        client.socket.settimeout(30)
        client.socket.sendall(client.seal_request("/file"))
        require_condition(client.read_head()[0] == 200, "/file is not served")
        for offset in range(0, len(CONTENT), READ_LENGTH):
            if offset == 9 * BYTES_PER_SECOND and not IS_CONTROL:
                client.socket.sendall(client.seal_request("/hello.txt"))
            if client.read_plaintext(READ_LENGTH) != CONTENT[offset : offset + READ_LENGTH]:
                return False
            time.sleep(max(0, start_time + offset / BYTES_PER_SECOND - time.monotonic()))
        return True

    with Cluster(3, 1) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        cluster.publish_files({"/file": CONTENT})
        clients = [
            RecordClient(cluster.ca_certificate, cluster.edges[0]["port"], None, 64 * KIB) for _ in range(CLIENT_COUNT)
        ]
        futures = [executor.submit(run_download, client, time.monotonic()) for client in clients]
        time.sleep(10)
        connection_count, pid = max(
            (int(cluster.sum_metrics(origin, "origin_open_connections")), cluster.list_pids(origin)[0])
            for origin in cluster.origins
        )
        os.kill(pid, signal.SIGSTOP)
        time.sleep(6)
        os.kill(pid, signal.SIGCONT)
        cut_count = sum(not future.result() for future in futures)
    assert cut_count == 0, f"{cut_count} of the paused origin's {connection_count} downloads were cut"
