"""AVL-1 (H98): an edge sends clients to an origin that it knows to be expired, although another is valid.

Trigger: two of three origins have an expired certificate, and the third restarts in place.
Expected: every client is served. Got: for 3 s every client fails verification.
With --control, no certificate expires.
"""

import collections
import datetime
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked

HOST_NAME = "site.example"


@pytest.mark.bug("H133")
def test_expired_origin_is_the_fallback():
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)

    def add_certificate(cluster, origin, lifetime):
        key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string(f"CN={origin['name']}")
        now = datetime.datetime.now(datetime.UTC)
        builder = x509.CertificateBuilder(
            name, name, key.public_key(), 1, now, now + datetime.timedelta(seconds=lifetime)
        )
        builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(HOST_NAME)]), False)
        path = cluster.directory / f"{origin['name']}.pem"
        pem = builder.sign(key, hashes.SHA256()).public_bytes(Encoding.PEM)
        tls_context.load_verify_locations(cadata=pem.decode())
        path.write_bytes(pem + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        table = f'\n[[tls.certificates]]\ncertificate_chain = "{path}"\nprivate_key = "{path}"\n'
        cluster.edit_config(origin, r"\Z", table)
        run_checked(cluster, "reload", config=origin["config"])

    def count_outcomes(edge, duration, interval):
        outcomes, deadline = collections.Counter(), time.monotonic() + duration
        while time.monotonic() < deadline:
            try:
                client_socket = socket.create_connection(("127.0.0.1", edge["port"]), 20)
                with tls_context.wrap_socket(client_socket, server_hostname=HOST_NAME) as connection:
                    connection.sendall(f"GET /hello.txt HTTP/1.1\r\nHost: {HOST_NAME}\r\n\r\n".encode())
                    outcomes[connection.recv(4096)[9:12].decode()] += 1
            except OSError as error:
                outcomes[type(error).__name__] += 1
            time.sleep(interval)
        return outcomes

    with Cluster(origin_count=3) as cluster, ThreadPoolExecutor() as executor:
        for origin, is_valid in zip(cluster.origins, [True, False, False]):
            add_certificate(cluster, origin, 10**7 if is_valid or IS_CONTROL else 6)
        time.sleep(15)  # An idle link reports the expiry within 6 s.
        load = executor.submit(count_outcomes, cluster.edges[0], 8, 0.01)
        run_checked(cluster, "restart", config=cluster.origins[0]["config"])
        outcomes = load.result()
    assert "200" in outcomes and "SSLCertVerificationError" not in outcomes, f"outcomes: {dict(outcomes)}"
