"""PERF-3, CACHE-4: each slow download in digest mode takes a quarter of a megabyte of an edge's memory, which no limit covers.

Trigger: no fault. 700 clients of `splitkey proxy` each start to download the same cached file of 16 MiB, and read slowly.
Expected: a slow download takes at most 48 KiB at an edge.
Got: the edge holds a write buffer of encrypted records for each connection, outside `cache.memory_size`.
--control connects the same clients to the edge directly, in `split` mode.
"""

import os
import socket
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, find_free_port
from regressions.support.http_client import get_response
from regressions.support.waiting import wait_until

CLIENT_COUNT, MAX_KIB_PER_DOWNLOAD = 500, 48
# The first clients also pay for the heap of each digest thread, whose pages are huge.
FIRST_CLIENT_COUNT, MAX_THREAD_HEAP_MIB = 200, 4 * 6


def connect_client(port):
    client_socket = socket.socket()
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 * KIB)
    client_socket.settimeout(30)
    return client_socket if client_socket.connect_ex(("127.0.0.1", port)) == 0 else client_socket.close()


@pytest.mark.bug("B620")
def test_slow_digest_downloads_take_edge_memory():
    with Cluster() as cluster:
        edge, proxy_port = cluster.edges[0], find_free_port()
        site = f"localhost:{edge['port']}"
        cluster.publish_files({"image.iso": os.urandom(16 * MIB)})
        require_condition(get_response(cluster, "/image.iso")[0] == 200, "the file is not served")
        arguments = ["--listen", f"127.0.0.1:{proxy_port}", "--cacert", cluster.ca_certificate]
        arguments += ["--edge", edge["https_address"], f"https://{site}"]
        cluster.children.append(subprocess.Popen([cluster.program, "proxy", *arguments]))
        require_condition(wait_until(lambda: connect_client(proxy_port), 20), "the proxy does not listen")
        initial_mib, clients = cluster.get_usage(edge)["anonymous_mib"], []
        for index in range(FIRST_CLIENT_COUNT + CLIENT_COUNT):
            if index == FIRST_CLIENT_COUNT:
                first_growth_mib = cluster.get_usage(edge)["anonymous_mib"] - initial_mib
            if IS_CONTROL:
                client = cluster.tls_context.wrap_socket(connect_client(edge["port"]), server_hostname="localhost")
                client.sendall(f"GET /image.iso HTTP/1.1\r\nHost: {site}\r\n\r\n".encode())
            else:
                client = connect_client(proxy_port)
                client.sendall(f"GET http://{site}/image.iso HTTP/1.1\r\nHost: {site}\r\n\r\n".encode())
            head = client.recv(KIB)
            require_condition(head.startswith(b"HTTP/1.1 200"), f"the response is {head[:300]!r}")
            clients.append(client)
        for _ in range(8):
            time.sleep(1)
            require_condition(all(client.recv(16 * KIB) for client in clients), "a download was cut")
        growth_mib = cluster.get_usage(edge)["anonymous_mib"] - initial_mib - first_growth_mib
    kib_per_download = growth_mib * 1024 // CLIENT_COUNT
    print(f"result: the edge grew by {first_growth_mib} and {growth_mib} MiB, {kib_per_download} KiB for each download")
    assert kib_per_download <= MAX_KIB_PER_DOWNLOAD
    assert first_growth_mib <= MAX_THREAD_HEAP_MIB + FIRST_CLIENT_COUNT * MAX_KIB_PER_DOWNLOAD // KIB
