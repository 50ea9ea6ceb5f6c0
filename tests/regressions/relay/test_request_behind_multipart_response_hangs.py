"""AVL-4, AVL-8: a request that is pipelined behind a multipart response waits for a silent origin instead of being closed.

The response is complete, but its last record is the closing boundary, so the edge takes it for a download in progress and keeps
the connection for up to 5 minutes, although two other origins serve. --control requests one range of the same length.
"""

import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content, signal_node
from regressions.support.http_client import fetch_path

# The lengths differ, so that the pause finds the connections in all phases of a response.
RESPONSE_LENGTHS = range(2 * MIB, 5 * MIB, 128 * KIB)
PIPELINE_DEPTH, BYTES_PER_SECOND, CLIENT_TIMEOUT = 8, 400_000, 20


def read_pipeline(cluster, length, has_paused):
    """Returns "closed", or the last bytes before a timeout."""
    ranges = f"0-{length}" if IS_CONTROL else f"0-{length // 2},{length // 2 + MIB}-{length + MIB}"
    client_socket = socket.socket()
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
    client_socket.settimeout(CLIENT_TIMEOUT)
    client_socket.connect(("127.0.0.1", cluster.edges[0]["port"]))
    with cluster.tls_context.wrap_socket(client_socket, server_hostname="localhost") as stream:
        stream.sendall(
            f"GET /image HTTP/1.1\r\nHost: localhost\r\nRange: bytes={ranges}\r\n\r\n".encode() * PIPELINE_DEPTH
        )
        last_bytes = b""
        try:
            while data := stream.recv(16 * KIB):
                last_bytes = data[-4:]
                has_paused.wait(len(data) / BYTES_PER_SECOND)
        except TimeoutError:
            return f"timeout after {last_bytes}"
        except OSError:
            pass
        return "closed"


@pytest.mark.bug("H626", xfail=True)
def test_request_behind_multipart_response_hangs():
    with Cluster(origin_count=3, origin_settings=["concentrate_load=true"]) as cluster:
        cluster.publish_files({"image": create_content("image", 8 * MIB)})
        require_condition(fetch_path(cluster, "/image")[0] == 200, "the edge caches the image")
        has_paused = threading.Event()
        with ThreadPoolExecutor(len(RESPONSE_LENGTHS)) as pool:
            pipelines = [pool.submit(read_pipeline, cluster, length, has_paused) for length in RESPONSE_LENGTHS]
            time.sleep(6)
            home = max(cluster.origins, key=lambda origin: cluster.sum_metrics(origin, "origin_(open_)?connections$"))
            signal_node(cluster, home, signal.SIGSTOP)
            has_paused.set()
            timeouts = [outcome for pipeline in pipelines if (outcome := pipeline.result()) != "closed"]
        signal_node(cluster, home, signal.SIGCONT)
        summary = f"{len(timeouts)} of {len(pipelines)} connections were silent for {CLIENT_TIMEOUT} s: {set(timeouts)}"
        print(summary)
        assert not timeouts, summary
