"""P4 (W48): `curl --etag-compare --etag-save` fetches a directory listing from the site. The first run is cut.

Expected, as for a file: the second run gets the whole listing. A listing has its tag in the head, so that run gets 304, exits
with 0 and keeps the truncated copy. `--control` has no cut. A third run must get 304. `--proxy` goes through `splitkey proxy`.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.http_client import fetch_path
from regressions.support.programs import run_program, start_splitkey_proxy
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W65")
@pytest.mark.bug("W65", "--proxy")
def test_truncated_listing_keeps_etag():
    with Cluster() as cluster:
        cluster.publish_files({f"pool/{index:060}": b"package" for index in range(1500)})
        expected = fetch_path(cluster, "/pool/")[2]
        scheme, port = "https", cluster.edges[0]["port"]
        if "--proxy" in ARGUMENTS:
            scheme, port = (
                "http",
                start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost"),
            )
        proxy = TruncatingProxy(port)
        proxy.schedule_cuts(50_000, cut_count=int(not IS_CONTROL))
        command = [
            "curl",
            "--noproxy",
            "*",
            "-fso",
            "listing",
            "--cacert",
            cluster.ca_certificate,
            "-w",
            "%{http_code}",
        ]
        command += [f"{scheme}://localhost:{proxy.port}/pool/", "--etag-compare", "etag", "--etag-save", "etag"]
        results = [run_program(*command, cwd=cluster.directory) for _ in range(3)]
        require_condition([bool(result.returncode) for result in results] == [not IS_CONTROL, False, False], results)
        saved = (cluster.directory / "listing").read_bytes()
    statuses = [result.output for result in results]
    assert saved == expected and statuses[2] == "304", f"statuses {statuses}; {len(saved)} of {len(expected)} bytes"
