"""P4 (W48): `curl --etag-compare --etag-save` fetches a directory listing from the site. The first run is cut.

Expected, as for a file: the second run gets the whole listing. A listing has its tag in the head, so that run gets 304, exits
with 0 and keeps the truncated copy. `--control` has no cut.
"""

from client_support import IS_CONTROL, TruncatingProxy, run_program
from harness import Cluster, report_result, require_condition
from procedures import fetch_path

with Cluster() as cluster:
    cluster.publish_files({f"pool/{index:060}": b"package" for index in range(1500)})
    expected = fetch_path(cluster, "/pool/")[2]
    proxy = TruncatingProxy(cluster.edges[0]["port"])
    proxy.schedule_cuts(50_000, cut_count=int(not IS_CONTROL))
    command = ["curl", "--noproxy", "*", "-fso", "listing", "--cacert", cluster.ca_certificate, "-w", "%{http_code}"]
    command += [f"https://localhost:{proxy.port}/pool/", "--etag-compare", "etag", "--etag-save", "etag"]
    results = [run_program(*command, cwd=cluster.directory) for _ in range(2)]
    require_condition([bool(result.returncode) for result in results] == [not IS_CONTROL, False], results)
    saved = (cluster.directory / "listing").read_bytes()
report_result(saved == expected, f"the second run got {results[1].output}; {len(saved)} of {len(expected)} bytes")
