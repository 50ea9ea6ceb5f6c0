"""AVL-7, OPS-3 (H98): edges keep using an origin whose certificates for one host name have expired.

Trigger: as in H98, but the origin also has a valid certificate for another host name.
Expected: connections go to the two origins that can serve both names. Got: a third fail verification.
With --other-first, that name is the default one. With --control, the origin has no other host name.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import replace_site_certificates
from regressions.support.programs import run_curl, run_program
from regressions.support.steering import get_readiness


@pytest.mark.bug("H108")
@pytest.mark.bug("H108", "--other-first")
def test_expired_host_keeps_getting_clients():
    with Cluster(origin_count=3) as cluster:
        origin, edge = cluster.origins[2], cluster.edges[0]
        if not IS_CONTROL:
            chain_path, key_path = cluster.directory / "other.pem", cluster.directory / "other.key"
            command = (
                "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=other -addext subjectAltName=DNS:other.example"
            )
            run_program(*command.split(), "-out", chain_path, "-keyout", key_path)
            table = f'\n[[tls.certificates]]\ncertificate_chain = "{chain_path}"\nprivate_key = "{key_path}"\n'
            position = r"(?s)\A.*?(?=\[\[tls\.certificates)" if "--other-first" in ARGUMENTS else r"\Z"
            cluster.edit_config(origin, position, r"\g<0>" + table)
        replace_site_certificates(cluster, leaf_lifetime=8, intermediate_lifetime=10**8)
        result = cluster.run_command("reload", config=origin["config"])
        require_condition(result.returncode == 0, result.output)
        require_condition(all(run_curl(cluster, edge)[0] == 0 for _ in range(6)), "curl fails before the expiry")
        time.sleep(14)
        failure_count = sum(run_curl(cluster, edge)[0] != 0 for _ in range(30))
        readiness = get_readiness(cluster, origin)[0]
    assert failure_count == 0, f"{failure_count} of 30 connections failed; the origin's /ready is {readiness}"
