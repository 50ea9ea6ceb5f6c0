"""OPS-1, OPS-3, OPS-4 (H22): `restart` is refused with no effect for an expired certificate.

Trigger: the site's chain is leaf, issuing CA, policy CA, and clients trust only the root above those. The operator installs a chain
whose policy CA has expired. `reload` refuses it, and the operator runs `restart`.
Expected: the restart is refused too, and clients keep downloading.
Got: it exits 0. Every client fails with "certificate has expired", while /ready is 200 and `status` shows only a warning.
--control installs a valid policy CA.
"""

import datetime
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness

PEM = serialization.Encoding.PEM


def create_certificate(subject, public_key, issuer, issuer_key, remaining_days=90):
    now = datetime.datetime.now(datetime.UTC)
    names = [x509.Name.from_rfc4514_string(f"CN={name}") for name in (issuer, subject)]
    builder = x509.CertificateBuilder(*names, public_key, x509.random_serial_number())
    builder = builder.not_valid_before(now - datetime.timedelta(days=30))
    builder = builder.not_valid_after(now + datetime.timedelta(days=remaining_days))
    builder = builder.add_extension(x509.BasicConstraints(subject != "localhost", None), True)
    if subject == "localhost":
        builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(subject)]), False)
    return builder.sign(issuer_key, hashes.SHA256()).public_bytes(PEM)


@pytest.mark.bug("H62")
def test_restart_installs_expired_intermediate():
    def install_chains(directory, policy_remaining_days):
        upper_chain = create_certificate("issuing", issuing_key.public_key(), "policy", policy_key)
        upper_chain += create_certificate("policy", policy_key.public_key(), "root", root_key, policy_remaining_days)
        for name in ("ecdsa", "rsa"):
            key = serialization.load_pem_private_key((directory / f"{name}.key").read_bytes(), None)
            leaf = create_certificate("localhost", key.public_key(), "issuing", issuing_key)
            (directory / f"{name}.pem").write_bytes(leaf + upper_chain)

    root_key, policy_key, issuing_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(3))
    with Cluster() as cluster:
        origin, edge, directory = cluster.origins[0], cluster.edges[0], Path(cluster.ca_certificate).parent
        Path(cluster.ca_certificate).write_bytes(create_certificate("root", root_key.public_key(), "root", root_key))
        install_chains(directory, 90)
        require_condition(cluster.run_command("reload", config=origin["config"]).returncode == 0, "the reload failed")
        require_condition(run_curl(cluster, edge) == (0, "200"), "curl does not accept the valid chain")
        install_chains(directory, 90 if IS_CONTROL else -1)
        reload = cluster.run_command("reload", config=origin["config"])
        restart = cluster.restart_node(origin)
        cluster.wait_until_ready(edge)
        curl_result = run_curl(cluster, edge)
        readiness, severity = get_readiness(cluster, origin), get_cluster_status(cluster)["severity"]
    assert curl_result == (0, "200"), (
        f"reload exited with {reload.returncode} and restart with {restart.returncode}; curl gives {curl_result}; "
        f"/ready is {readiness}, and the severity is {severity}"
    )
