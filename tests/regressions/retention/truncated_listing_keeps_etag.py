"""P4 (W48): `curl --etag-compare --etag-save` fetches a directory listing from the site. The first run is cut.

Expected, as for a file: the second run gets the whole listing. A listing has its tag in the head, so that run gets 304, exits
with 0 and keeps the truncated copy. `--control` has no cut. A third run must get 304. `--proxy` goes through `splitkey proxy`.
"""

import sys

from client_support import IS_CONTROL, TruncatingProxy, run_program, start_splitkey_proxy
from harness import Cluster, report_result, require_condition
from procedures import fetch_path

with Cluster() as cluster:
    cluster.publish_files({f"pool/{index:060}": b"package" for index in range(1500)})
    expected = fetch_path(cluster, "/pool/")[2]
    scheme, port = "https", cluster.edges[0]["port"]
    if "--proxy" in sys.argv:
        scheme, port = "http", start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost")
    proxy = TruncatingProxy(port)
    proxy.schedule_cuts(50_000, cut_count=int(not IS_CONTROL))
    command = ["curl", "--noproxy", "*", "-fso", "listing", "--cacert", cluster.ca_certificate, "-w", "%{http_code}"]
    command += [f"{scheme}://localhost:{proxy.port}/pool/", "--etag-compare", "etag", "--etag-save", "etag"]
    results = [run_program(*command, cwd=cluster.directory) for _ in range(3)]
    require_condition([bool(result.returncode) for result in results] == [not IS_CONTROL, False, False], results)
    saved = (cluster.directory / "listing").read_bytes()
statuses = [result.output for result in results]
report_result(saved == expected and statuses[2] == "304", f"statuses {statuses}; {len(saved)} of {len(expected)} bytes")
