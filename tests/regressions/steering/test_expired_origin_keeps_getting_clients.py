"""AVL-7, OPS-3 (B8, H89): edges keep sending clients to an origin that is unready because its certificates have expired.

Trigger: one of three origins missed a renewal, and its site certificates expire.
Expected: new connections go to the two ready origins, as for the other causes of `/ready` 503.
Got: a third of all new connections fail verification until an operator acts, while the edge stays ready.
With --control, the certificates stay valid.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import replace_site_certificates
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness


@pytest.mark.bug("H98")
def test_expired_origin_keeps_getting_clients():
    with Cluster(origin_count=3) as cluster:
        origin, edge = cluster.origins[2], cluster.edges[0]
        replace_site_certificates(cluster, leaf_lifetime=10**7 if IS_CONTROL else 8, intermediate_lifetime=10**8)
        require_condition(cluster.run_command("reload", config=origin["config"]).returncode == 0, "the reload failed")
        require_condition(all(run_curl(cluster, edge)[0] == 0 for _ in range(6)), "curl fails before the expiry")
        time.sleep(18)
        exit_codes = [run_curl(cluster, edge)[0] for _ in range(30)]
        readiness = [get_readiness(cluster, node)[0] for node in (*cluster.origins, edge)]
    assert not any(exit_codes), f"/ready of the origins and the edge: {readiness}; curl's exit codes: {exit_codes}"
