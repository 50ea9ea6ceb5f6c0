"""AVL-7, ADM-2 (H117): an expired certificate of another host name must not fail the clients of the valid one.

Trigger: the origins also have a certificate for a retired name, which expires. The site's own certificates stay valid.
`capacity`: two of three origins have that certificate. Each allows 40 MiB of passthrough, and clients request 60 MiB.
  Expected: all are served. Got: edges use only the third origin, even at its limit, and refuse the rest.
`catch-up`: all three have it. One origin has a full blob disk, and lacks most files.
  Expected: edges avoid that origin. Got: it gets a third of the clients, and answers 503.
`--control` uses a certificate that does not expire.
"""

import collections
import datetime
import ssl
import subprocess
import time
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import fetch_responses


def add_alias_certificate(cluster, origins, lifetime):
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=retired")
    now = datetime.datetime.now(datetime.UTC)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1).not_valid_before(now - datetime.timedelta(1))
    builder = builder.not_valid_after(now + datetime.timedelta(seconds=lifetime))
    builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName("retired.example")]), False)
    path, encoding = cluster.directory / "retired.pem", serialization.Encoding.PEM
    path.write_bytes(
        builder.sign(key, hashes.SHA256()).public_bytes(encoding)
        + key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    for origin in origins:
        table = f'\n[[tls.certificates]]\ncertificate_chain = "{path}"\nprivate_key = "{path}"\n'
        cluster.edit_config(origin, r"\Z", table)
        run_checked(cluster, "reload", config=origin["config"])


@pytest.mark.bug("H117", "catch-up")
@pytest.mark.bug("H117", "capacity")
def test_expired_alias_refuses_valid_host():
    tests_capacity = ARGUMENTS[0] == "capacity"
    with ConsensusCluster(
        3, 1, origin_settings=["admission.passthrough_burst=80MiB"] if tests_capacity else []
    ) as cluster:
        add_alias_certificate(cluster, cluster.origins[: 2 if tests_capacity else 3], 10**7 if IS_CONTROL else 6)
        time.sleep(10)
        if tests_capacity:
            cluster.publish_files({"/layer": create_content("layer", MIB)})
            cluster.tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
            statuses = [cluster.fetch_path("/layer")[0] for _ in range(60)]
        else:
            files, origin = {f"/{index}": create_content(index, MIB) for index in range(90)}, cluster.origins[2]
            cluster.kill_node(origin)
            cluster.publish_files(files)
            store_path = Path(origin["data_directory"]) / "blobs"
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", store_path], check=True)
            cluster.start_node(origin)
            time.sleep(12)
            statuses = [status for status, _ in fetch_responses(cluster, files)]
        log_line("ready:", list(map(cluster.is_ready, cluster.origins)))
    assert set(statuses) == {200}, f"requests for the valid name: {dict(collections.Counter(statuses))}"
