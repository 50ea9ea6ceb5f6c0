"""OPS-3, OPS-4 (B8): with an expired ECDSA certificate and a valid RSA one, stock clients fail at a ready origin.

Trigger: of the two certificates that the guides have certbot renew separately, the ECDSA one expires.
Expected: clients get the valid certificate; or else `/ready` is 503 and `status` reports an outage.
Got: curl, wget and `get` all get the expired one, `/ready` is 200, and `status` says that some downloads fail.
With --control, both certificates stay valid.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY
from regressions.support.commands import get_cluster_status, replace_site_certificates
from regressions.support.programs import run_curl, run_program
from regressions.support.steering import get_readiness


@pytest.mark.bug("H99")
def test_expired_ecdsa_certificate_is_preferred(cluster):
    origin, edge = cluster.origins[0], cluster.edges[0]
    rsa_path = Path(cluster.ca_certificate).with_name("rsa.pem")
    rsa_chain = rsa_path.read_bytes()
    replace_site_certificates(cluster, leaf_lifetime=10**7 if IS_CONTROL else 6, intermediate_lifetime=10**8)
    rsa_path.write_bytes(rsa_chain)
    require_condition(cluster.run_command("reload", config=origin["config"]).returncode == 0, "the reload failed")
    require_condition(run_curl(cluster, edge) == (0, "200"), "curl fails before the expiry")
    time.sleep(12)
    url = f"https://localhost:{edge['port']}/hello.txt"
    exit_codes = [
        run_curl(cluster, edge)[0],
        run_program("wget", "-O-", "--ca-certificate", cluster.ca_certificate, url).returncode,
        run_program(BINARY, "get", "-o-", "--cacert", cluster.ca_certificate, url).returncode,
    ]
    reports = get_readiness(cluster, origin)[0], get_cluster_status(cluster)["severity"]
    assert not any(exit_codes) or reports == (503, "outage"), (
        f"curl, wget and get exit with {exit_codes}; /ready and the severity are {reports}"
    )
