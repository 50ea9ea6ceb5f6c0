"""AVL-7 (H108): clients fail although some origin has a valid certificate for their host name.

Trigger: each of three origins has a valid certificate for only one of three names. The edge has 12 workers.
The first origin's certificates are then renewed, and the others' expire.
Expected: every handshake succeeds. Got: two thirds fail verification. With --control, no certificate expires.
"""

import datetime
import socket
import ssl
import time

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked

HOST_NAMES = ["a.site.example", "*.site.example", "b.example"]
CERTIFICATE_HAS_EXPIRED = 10


@pytest.mark.bug("H108")
def test_each_origin_has_an_expired_host():
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)

    def install_certificates(cluster, origin, valid_names):
        now = datetime.datetime.now(datetime.UTC)
        for index, host_name in enumerate(HOST_NAMES):
            key, serial_number = ec.generate_private_key(ec.SECP256R1()), x509.random_serial_number()
            subject = x509.Name.from_rfc4514_string(f"CN={serial_number}")
            expiry = now + datetime.timedelta(seconds=10**7 if IS_CONTROL or host_name in valid_names else 10)
            builder = x509.CertificateBuilder(subject, subject, key.public_key(), serial_number, now, expiry)
            builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(host_name)]), False)
            pem = builder.sign(key, hashes.SHA256()).public_bytes(Encoding.PEM)
            tls_context.load_verify_locations(cadata=pem.decode())
            pem += key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
            (cluster.directory / f"{origin['name']}-{index}.pem").write_bytes(pem)
        run_checked(cluster, "reload", config=origin["config"])

    def count_failures(edge):
        time.sleep(20)  # An idle link reports the expiry within 6 s.
        failure_count = 0
        for host_name in ["A.site.example", "other.site.example", "b.example"]:
            for _ in range(60):
                with socket.create_connection(("127.0.0.1", edge["port"]), 60) as connection:
                    try:
                        tls_context.wrap_socket(connection, server_hostname=host_name).close()
                    except ssl.SSLCertVerificationError as error:
                        require_condition(error.verify_code == CERTIFICATE_HAS_EXPIRED, error)
                        failure_count += 1
        return failure_count

    with Cluster(origin_count=3, edge_settings=["relay.workers=12"]) as cluster:
        for origin, valid_name in zip(cluster.origins, HOST_NAMES):
            for index in range(len(HOST_NAMES)):
                path = cluster.directory / f"{origin['name']}-{index}.pem"
                table = f'\n[[tls.certificates]]\ncertificate_chain = "{path}"\nprivate_key = "{path}"\n'
                cluster.edit_config(origin, r"\Z", table)
            install_certificates(cluster, origin, [valid_name])
        failure_counts = [count_failures(cluster.edges[0])]
        for origin, valid_names in zip(cluster.origins, [HOST_NAMES, [], []]):
            install_certificates(cluster, origin, valid_names)
        failure_counts.append(count_failures(cluster.edges[0]))
    assert not any(failure_counts), f"failures in 180 handshakes, before and after the renewal: {failure_counts}"
