"""OPS-2: a `reload` that exits 1 has replaced the certificates.

Trigger: the access log cannot be reopened (its directory was moved away) while new site certificates are in place.
Expected: "A failed reload keeps the old certificates", or exit 0.
Got: exit 1 with only the log's error, and clients get the new certificate.
--control makes the reload fail with an unknown configuration key instead.
"""

import datetime
import shutil
import socket
import tempfile
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster


@pytest.mark.bug("H22")
def test_failed_reload_replaces_certificates():
    log_directory = Path(tempfile.mkdtemp())
    try:
        with Cluster(origin_settings=[f"access_log.path={log_directory}/access.log"]) as cluster:
            site_directory = Path(cluster.ca_certificate).parent
            old = x509.load_pem_x509_certificate((site_directory / "ecdsa.pem").read_bytes())
            now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
            builder = x509.CertificateBuilder(
                old.issuer, old.subject, old.public_key(), x509.random_serial_number(), extensions=list(old.extensions)
            )
            new = (
                builder.not_valid_before(now - day)
                .not_valid_after(now + day)
                .sign(
                    serialization.load_pem_private_key((site_directory / "ca.key").read_bytes(), None), hashes.SHA256()
                )
            )
            (site_directory / "ecdsa.pem").write_bytes(new.public_bytes(serialization.Encoding.PEM))
            if IS_CONTROL:
                cluster.edit_config(cluster.origins[0], r"\A", "unknown_key = 1\n")
            else:
                shutil.rmtree(log_directory)
            result = cluster.run_command("reload", config=cluster.origins[0]["config"])
            log_line("reload:", result.returncode, result.output[-200:])
            with cluster.tls_context.wrap_socket(
                socket.create_connection(("127.0.0.1", cluster.edges[0]["port"]), 10), server_hostname="localhost"
            ) as client:
                is_replaced = (
                    x509.load_der_x509_certificate(client.getpeercert(True)).serial_number == new.serial_number
                )
    finally:
        shutil.rmtree(log_directory, ignore_errors=True)
    assert is_replaced == (result.returncode == 0), (
        f"`reload` exited with {result.returncode}; clients get the new certificate: {is_replaced}"
    )
