"""OPS-3: an origin whose site certificates have all expired reports `/ready` 200, and edges keep sending it clients.

Trigger: the site's certificates expire while the origin runs.
Expected: "`/ready` is 200 only if the node can serve a new client".
Got: 200 "ready" and `splitkey_ready 1`, while every client fails and `status` says `outage`.
With --control, the certificates stay valid.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.commands import get_cluster_status, replace_site_certificates
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness


@pytest.mark.bug("B8")
def test_origin_ready_with_expired_certificate(cluster):
    origin, edge = cluster.origins[0], cluster.edges[0]
    replace_site_certificates(cluster, leaf_lifetime=10**7 if IS_CONTROL else 6, intermediate_lifetime=10**8)
    require_condition(cluster.run_command("reload", config=origin["config"]).returncode == 0, "the reload failed")
    require_condition(run_curl(cluster, edge) == (0, "200"), "the certificates do not work before their expiry")
    time.sleep(12)
    download, readiness = run_curl(cluster, edge), get_readiness(cluster, origin)
    log_line("severity:", get_cluster_status(cluster)["severity"])
    assert (readiness[0] == 200) == (download == (0, "200")), (
        f"curl gives {download}, and the origin's /ready is {readiness}"
    )
