"""AVL-7, OPS-3 (B8, H89): edges keep sending clients to an origin that is unready because its certificates have expired.

Trigger: one of three origins missed a renewal, and its site certificates expire.
Expected: new connections go to the two ready origins, as for the other causes of `/ready` 503.
Got: a third of all new connections fail verification until an operator acts, while the edge stays ready.
With --control, the certificates stay valid.
"""

import time

from client_support import IS_CONTROL
from harness import Cluster, report_result, require_condition
from steering import get_readiness, replace_site_certificates, run_curl

with Cluster(origin_count=3) as cluster:
    origin, edge = cluster.origins[2], cluster.edges[0]
    replace_site_certificates(cluster, leaf_lifetime=10**7 if IS_CONTROL else 8, intermediate_lifetime=10**8)
    require_condition(cluster.run_command("reload", config=origin["config"]).returncode == 0, "the reload failed")
    require_condition(all(run_curl(cluster, edge)[0] == 0 for _ in range(6)), "curl fails before the expiry")
    time.sleep(18)
    exit_codes = [run_curl(cluster, edge)[0] for _ in range(30)]
    readiness = [get_readiness(cluster, node)[0] for node in (*cluster.origins, edge)]
report_result(not any(exit_codes), f"/ready of the origins and the edge: {readiness}; curl's exit codes: {exit_codes}")
