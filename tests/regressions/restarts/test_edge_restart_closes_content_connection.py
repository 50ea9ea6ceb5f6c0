"""AVL-1, DIG-8: an edge's restart in place resets a digest response that has just started.

Trigger: `splitkey proxy` has a manifest, and its request for the content is on its way on a reused connection while the edge
restarts and a publish replaces the file.
Expected: the response completes. Got: a reset at 0 bytes.

--control has the same delay and publish, without the restart.
"""

import contextlib
import http.client
import socket
import threading

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.programs import start_splitkey_proxy


@pytest.mark.bug("H88")
def test_edge_restart_closes_content_connection():
    is_forwarding, has_held_data = threading.Event(), threading.Event()

    def forward_data(source, destination, is_content):
        with contextlib.suppress(OSError):
            while True:
                data = source.recv(MIB)
                if is_content and not is_forwarding.is_set():
                    has_held_data.set()
                    is_forwarding.wait()
                if not data:
                    break
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def accept_connections(listener, port):
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            is_content = b"splitkey-blob/1" in client.recv(4096, socket.MSG_PEEK)
            for ends in ((client, server), (server, client)):
                threading.Thread(target=forward_data, args=(*ends, is_content), daemon=True).start()

    with Cluster() as cluster:
        edge, content = cluster.edges[0], create_content(1, 4 * MIB)
        cluster.publish_files({"Packages.xz": content})
        listener = socket.create_server(("127.0.0.1", 0))
        is_forwarding.set()
        threading.Thread(target=accept_connections, args=(listener, edge["port"]), daemon=True).start()
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        port = start_splitkey_proxy(cluster, f"localhost:{edge['port']}", "--edge", address)
        client = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        client.request("GET", "/Packages.xz")
        require_condition(client.getresponse().read() == content, "the first download failed")
        is_forwarding.clear()
        client.request("GET", "/Packages.xz")
        response = client.getresponse()
        require_condition(response.status == 200 and has_held_data.wait(30), "the response did not start")
        cluster.publish_files({"Packages.xz": create_content(2, 4 * MIB)})
        if not IS_CONTROL:
            run_checked(cluster, "restart", config=edge["config"])
        is_forwarding.set()
        try:
            outcome = "ok" if response.read() == content else "another body"
        except (OSError, http.client.HTTPException) as error:
            outcome = repr(error)
    assert outcome == "ok", f"the download's outcome is {outcome}"
