"""CRED-2: an administrator whose revocation was confirmed earlier revokes an edge for good, through a starting origin.

Trigger: one origin of three is down during the revocation (`--empty`: it returns with an empty disk instead). The revoked
administrator repeats `POST /admin/revoke` while that origin starts. Its state is then empty, so the command gets no
author, and the leader commits it unchecked. `--control` stops the origin after it has stored the revocation.
"""

import contextlib
import json
import socket
import ssl
import threading
import time

import h2.connection
import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster


def send_revocations(origin, directory, name, stop_event):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(directory / "publisher.pem", directory / "publisher.key")
    context.set_alpn_protocols(["splitkey-http/1"])
    fields = {":method": "POST", ":scheme": "https", ":authority": origin["name"], ":path": "/admin/revoke"}
    while not stop_event.wait(0.005):
        with (
            contextlib.suppress(OSError),
            context.wrap_socket(
                socket.create_connection(origin["link_address"].split(":"), timeout=1), server_hostname=origin["name"]
            ) as stream,
        ):
            connection = h2.connection.H2Connection()
            connection.initiate_connection()
            connection.send_headers(1, list(fields.items()))
            connection.send_data(1, bytes([len(name)]) + name.encode(), end_stream=True)
            stream.sendall(connection.data_to_send())
            while stream.recv(65536):
                pass


@pytest.mark.bug("X41")
@pytest.mark.bug("X41", "--empty")
def test_revoked_administrator_revokes_edge():
    with ConsensusCluster(3) as cluster:
        origin, edge, directory = cluster.origins[2], cluster.edges[0], cluster.directory / "former"
        result = cluster.run_command("enroll", "former", "--role", "admin", "--output", directory)
        require_condition(result.returncode == 0, result.output)
        if not IS_CONTROL and "--empty" not in ARGUMENTS:
            cluster.kill_node(origin)
        result = cluster.run_command("revoke", "former", "--force")
        require_condition(result.returncode == 0, result.output)
        time.sleep(2)
        cluster.kill_node(origin)
        if not IS_CONTROL and "--empty" in ARGUMENTS:
            cluster.erase_disk(origin)

        stop_event = threading.Event()
        threading.Thread(
            target=send_revocations, args=(origin, directory, edge["name"], stop_event), daemon=True
        ).start()
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        time.sleep(3)
        stop_event.set()
        revoked_names = json.loads(cluster.run_command("status", "--json").stdout)["revoked_edges"]
        status = cluster.fetch_until_answered("/hello.txt", 3)[0]
        assert edge["name"] not in revoked_names, (
            f"revoked names: {revoked_names}; a request through {edge['name']} gets status {status}"
        )
