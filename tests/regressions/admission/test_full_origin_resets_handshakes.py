"""ADM-2, http.md (Admission): an origin whose memory is used up resets handshakes, and the edge tries no other origin.

Trigger: kept-alive connections use up `admission.connection_memory` at one of two origins; the other has 4 GiB. The
clients' handshakes run on OpenSSL, as those of browsers (RSA certificate) and of `splitkey get` do.
Expected, as in 0.3.0: the origin refuses before the handshake, and the other origin serves every client.
Got: it admits each connection, and then aborts it because the handshake needs another 32 KiB.
`--control` uses the ECDSA certificate, whose handshake runs on rustls.
"""

import collections
import socket
import ssl
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster

CONNECTION_COUNT = 1500


@pytest.mark.bug("H40")
def test_full_origin_resets_handshakes():
    with Cluster(origin_count=2) as cluster:
        small_origin = cluster.origins[0]
        config_text = Path(small_origin["config"]).read_text()
        setting = '[admission]\nconnection_memory = "16MiB"\n'
        cluster.edit_config(
            small_origin, r"\[admission\]\n" if "[admission]\n" in config_text else r"\Z", "\n" + setting
        )
        for node in (small_origin, cluster.edges[0]):
            require_condition(cluster.restart_node(node).returncode == 0, f"the restart of {node['name']} failed")
        context = ssl.create_default_context(cafile=cluster.ca_certificate)
        context.set_ciphers("ECDHE-ECDSA-AES128-SHA256" if IS_CONTROL else "ECDHE-RSA-AES128-SHA256")
        outcomes, connections = collections.Counter(), []
        for _ in range(CONNECTION_COUNT):
            try:
                connection = socket.create_connection(("127.0.0.1", cluster.edges[0]["port"]), timeout=10)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connections.append(context.wrap_socket(connection, server_hostname="localhost"))
                connections[-1].sendall(b"GET /hello.txt HTTP/1.1\r\nHost: localhost\r\n\r\n")
                outcomes[connections[-1].recv(4096)[9:12].decode()] += 1
            except OSError as error:
                outcomes[type(error).__name__] += 1
        refusal_counts = [cluster.sum_metrics(origin, "refusals_total.*memory") for origin in cluster.origins]
        require_condition(refusal_counts[0] > 0 and refusal_counts[1] == 0, f"refusals for memory: {refusal_counts}")
    assert outcomes["200"] == CONNECTION_COUNT, f"outcomes of {CONNECTION_COUNT} clients: {dict(outcomes)}"
