"""OPS-1, OPS-3, OPS-4: an expired certificate that no client needs makes a working site report an outage.

Trigger: `certificate_chain` ends with the root's cross-certificate from an older root, which has expired, as AddTrust's did
in 2020. Clients that trust the new root ignore it.
Expected: while curl verifies the site, /ready is 200 and `restart` works, as in release 0.3.0. `reload` refuses only
to add an expired certificate.
Got: /ready is 503, `status` says that clients cannot download, and `restart` and `reload` are refused.
--control has a valid cross-certificate.
"""

import datetime
import time
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status, replace_site_certificates
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness

DAY = 86400


@pytest.mark.bug("B28")
def test_expired_cross_certificate_fails_ready():
    with Cluster() as cluster:
        origin, edge, directory = cluster.origins[0], cluster.edges[0], Path(cluster.ca_certificate).parent
        replace_site_certificates(cluster, leaf_lifetime=90 * DAY, intermediate_lifetime=900 * DAY)
        root, now = (
            x509.load_pem_x509_certificate((directory / "ca.pem").read_bytes()),
            datetime.datetime.now(datetime.UTC),
        )
        builder = x509.CertificateBuilder(
            x509.Name.from_rfc4514_string("CN=old root"), root.subject, root.public_key(), x509.random_serial_number()
        )
        builder = builder.not_valid_before(now - datetime.timedelta(days=30))
        builder = builder.not_valid_after(now + datetime.timedelta(seconds=900 * DAY if IS_CONTROL else 10))
        builder = builder.add_extension(x509.BasicConstraints(True, None), True)
        cross_certificate = builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
        for name in ("ecdsa", "rsa"):
            with open(directory / f"{name}.pem", "ab") as chain:
                chain.write(cross_certificate.public_bytes(serialization.Encoding.PEM))
        require_condition(cluster.run_command("reload", config=origin["config"]).returncode == 0, "the reload failed")
        time.sleep(13)
        require_condition(run_curl(cluster, edge) == (0, "200"), "curl does not accept the chain")
        readiness, severity = get_readiness(cluster, origin), get_cluster_status(cluster)["severity"]
        restart = cluster.restart_node(origin)
        reload_codes = [cluster.run_command("reload", config=origin["config"]).returncode]
        # With another signature it is a new certificate, which clients may need.
        with open(directory / "ecdsa.pem", "ab") as chain:
            new_certificate = builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
            chain.write(new_certificate.public_bytes(serialization.Encoding.PEM))
        reload_codes.append(cluster.run_command("reload", config=origin["config"]).returncode)
    assert restart.returncode == 0 and severity != "outage" and reload_codes == [0, int(not IS_CONTROL)], (
        f"curl gets 200; /ready is {readiness}, the severity is {severity}, the reloads exited with {reload_codes}, and restart printed {restart.output!r}"
    )
