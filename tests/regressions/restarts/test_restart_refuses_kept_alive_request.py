"""AVL-1: with three healthy origins, a restart in place makes wget lose a download to 503 `no_quorum`.

Trigger: each run of `wget URL...` fetches several files over one connection, without pipelining, through a
link of about 6 Mbit/s. The operator runs `splitkey restart` for each origin in turn. 60 clients have default options
(`split`), and 12 offer only TLS 1.3 (`passthrough`).
Expected: every file arrives. EXC-34 allows 503 only with one or two origins, and wget repeats a request whose
reused connection closes.
Got: the replaced process keeps a connection that still makes progress, leaves the quorum after 2 s, and
answers that connection's next request with 503. wget skips the file and exits 8.
`--control` omits the restarts.
"""

import collections
import contextlib
import socket
import subprocess
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, Cluster, create_content

BYTES_PER_SECOND, FILE_COUNT = 750_000, 7
CLIENT_MODES = (["split"] * 5 + ["passthrough"]) * 12


def forward_stream(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(16 * KIB):
            destination.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


def run_slow_proxy(listener, edge_port):
    while True:
        client_socket, edge_socket = listener.accept()[0], socket.socket()
        edge_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        edge_socket.connect(("127.0.0.1", edge_port))
        for sockets in ((client_socket, edge_socket), (edge_socket, client_socket)):
            threading.Thread(target=forward_stream, args=sockets, daemon=True).start()


@pytest.mark.manual
def test_restart_refuses_kept_alive_request():
    FILES = {f"/package-{index}.rpm": create_content(index, 3_000_000) for index in range(FILE_COUNT)}

    with Cluster(3, 1) as cluster:
        cluster.publish_files(FILES)
        listener, clients = socket.create_server(("127.0.0.1", 0)), []
        threading.Thread(target=run_slow_proxy, args=(listener, cluster.edges[0]["port"]), daemon=True).start()
        command = [
            "wget",
            "--no-config",
            "--no-proxy",
            "--no-hsts",
            "-4",
            "-nv",
            "-O",
            "/dev/null",
            "--ca-certificate",
            cluster.ca_certificate,
            *(f"https://localhost:{listener.getsockname()[1]}{path}" for path in FILES),
        ]
        for mode in CLIENT_MODES:
            clients.append(
                subprocess.Popen(
                    command + ["--secure-protocol=TLSv1_3"] * (mode == "passthrough"), stderr=subprocess.PIPE, text=True
                )
            )
            time.sleep(0.055)
        cluster.children += clients
        for origin in [] if IS_CONTROL else cluster.origins:
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
            time.sleep(4)
        failure_counts, errors = collections.Counter(), collections.Counter()
        for mode, client in zip(CLIENT_MODES, clients):
            errors.update(
                line[line.index("ERROR") :]
                for line in client.communicate(timeout=120)[1].splitlines()
                if "ERROR" in line
            )
            failure_counts[mode] += client.returncode != 0
        log_line("wget reported:", dict(errors))
    assert not any(failure_counts.values()), (
        " and ".join(f"{count} of {CLIENT_MODES.count(mode)} {mode}" for mode, count in failure_counts.items())
        + " runs of wget lost a download"
    )
