"""DIG-7: an attempt fails after 8 s of silence.

Trigger: an edge relays the manifest, but its content connection's handshake gets no answer.
Expected, as in release 0.3.0: `get --retries 0` gives up after 8 s, when it would try the next edge.
Got: 16 s. That handshake's timer starts before `read_blob`'s, so its timeout counts as a close and is repeated.

--control forwards the handshake, and then goes silent.
"""

import contextlib
import socket
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content
from regressions.support.programs import run_text_program


def forward_data(source, destination, is_silent):
    with contextlib.suppress(OSError):
        remaining_length = MIB if IS_CONTROL else 0
        while data := source.recv(MIB):
            if not is_silent or remaining_length > 0:
                destination.sendall(data)
            remaining_length -= len(data)


def accept_connections(listener, port):
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        is_content = b"splitkey-blob/1" in client.recv(4096, socket.MSG_PEEK)
        for arguments in ((client, server, False), (server, client, is_content)):
            threading.Thread(target=forward_data, args=arguments, daemon=True).start()


@pytest.mark.bug("B47")
def test_silent_edge_takes_two_timeouts():
    with Cluster() as cluster:
        port, listener = cluster.edges[0]["port"], socket.create_server(("127.0.0.1", 0))
        cluster.publish_files({"image.iso": create_content(1, 4 * MIB)})
        threading.Thread(target=accept_connections, args=(listener, port), daemon=True).start()
        command = [BINARY, "get", "--retries=0", "--cacert", cluster.ca_certificate, "-o", cluster.directory / "output"]
        command += ["--edge", f"127.0.0.1:{listener.getsockname()[1]}", f"https://localhost:{port}/image.iso"]
        start_time = time.monotonic()
        result = run_text_program(*command)
        duration = time.monotonic() - start_time
        require_condition(result.returncode == 5, f"`get` exited with {result.returncode}: {result.stderr}")
    assert duration < 12, f"the attempt failed after {duration:.1f} s"
