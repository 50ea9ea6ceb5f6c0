"""SEC-6: a redirect repeats the request's `redirect-changed` value in `Location`, which an edge can read.

Trigger: GET /latest?redirect-changed=1234567 with If-Modified-Since. Only numbers that are plausible dates are repeated.
Expected: no response repeats a query. Got: `Location: /release?redirect-changed=1234567`.

--control uses another parameter name.
"""

from client_support import apply_settings
from consensus_helpers import IS_CONTROL, ConsensusCluster
from harness import report_result

with ConsensusCluster() as cluster:
    cluster.publish_files({"release": b"content"})
    apply_settings(cluster, '[[location]]\npath = "/latest"\nredirect = "/release"\n')
    name = "other" if IS_CONTROL else "redirect-changed"
    location = cluster.fetch_path(
        f"/latest?{name}=1234567", headers={"If-Modified-Since": "Fri, 01 Jan 2021 00:00:00 GMT"}
    )[2]["Location"]
report_result("1234567" not in location, f"Location is {location}")
