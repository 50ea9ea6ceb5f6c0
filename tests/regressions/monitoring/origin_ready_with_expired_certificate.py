"""OPS-3: an origin whose site certificates have all expired reports `/ready` 200, and edges keep sending it clients.

Trigger: the site's certificates expire while the origin runs.
Expected: "`/ready` is 200 only if the node can serve a new client".
Got: 200 "ready" and `splitkey_ready 1`, while every client fails and `status` says `outage`.
With --control, the certificates stay valid.
"""

import sys
import time

from harness import Cluster, log_line, report_result, require_condition
from steering import get_readiness, get_status, replace_site_certificates, run_curl

with Cluster() as cluster:
    origin, edge = cluster.origins[0], cluster.edges[0]
    replace_site_certificates(
        cluster, leaf_lifetime=10**7 if "--control" in sys.argv else 6, intermediate_lifetime=10**8
    )
    require_condition(cluster.run_command("reload", config=origin["config"]).returncode == 0, "the reload failed")
    require_condition(run_curl(cluster, edge) == (0, "200"), "the certificates do not work before their expiry")
    time.sleep(12)
    download, readiness = run_curl(cluster, edge), get_readiness(cluster, origin)
    log_line("severity:", get_status(cluster)["severity"])
report_result(
    (readiness[0] == 200) == (download == (0, "200")), f"curl gives {download}, and the origin's /ready is {readiness}"
)
