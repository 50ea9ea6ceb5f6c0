"""OPS-2, OPS-4, OPS-5: a `certificate_chain` with an expired intermediate passes every check while no client can connect.

Trigger: the new `certificate_chain` has a valid leaf and an intermediate that expired yesterday; `splitkey reload`.
Expected: `reload` exits 1 and keeps the old certificates ("an error, such as an expired certificate"); or else
`doctor` exits 1 and `status` reports `certificate_expired`.
Got: `reload` exits 0, curl fails with "certificate has expired", `doctor` exits 0, and `status` says "Clients can download".
With --control, the intermediate is valid.
"""

import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.commands import get_cluster_status, replace_site_certificates
from regressions.support.programs import run_curl
from regressions.support.steering import StubResolver, get_readiness

DAY = 86400


@pytest.mark.bug("H22")
def test_expired_intermediate_certificate(cluster):
    origin, edge = cluster.origins[0], cluster.edges[0]
    replace_site_certificates(cluster, leaf_lifetime=90 * DAY, intermediate_lifetime=900 * DAY if IS_CONTROL else -DAY)
    require_condition(run_curl(cluster, edge) == (0, "200"), "the old certificates do not work")
    reload = cluster.run_command("reload", config=origin["config"])
    downloads = collections.Counter(run_curl(cluster, edge) for _ in range(30))
    time.sleep(3)
    doctor, status = (
        cluster.run_command("doctor", "--resolver", StubResolver(0, {}).address, config=origin["config"]),
        get_cluster_status(cluster),
    )
    log_line(
        "verdict:", cluster.run_command("status").stdout.splitlines()[0], "/ready:", get_readiness(cluster, origin)
    )
    log_line(
        "days until splitkey_origin_certificate_expiry_timestamp_seconds:",
        round((cluster.sum_metrics(origin, "certificate_expiry") - time.time()) / DAY),
    )
    assert set(downloads) == {(0, "200")} or (doctor.returncode == 1 and status["severity"] == "outage"), (
        f"(curl's exit status, HTTP status): {dict(downloads)}; reload exits {reload.returncode}, doctor {doctor.returncode}; severity is {status['severity']}"
    )
