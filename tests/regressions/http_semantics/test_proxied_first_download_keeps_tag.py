"""P4 (W48): behind a squid with default settings, a rerun of `curl --etag-compare` keeps a cut first download and exits 0.

Trigger: the first download, without a saved tag, is cut between the edge and squid. A proxied request has its tag in the head.
Expected: the second run gets the whole file. Release 0.3.0 fails too. --control has no cut.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.programs import run_program, run_squid
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W74")
def test_proxied_first_download_keeps_tag():
    CONTENT = create_content(0, 900_000)

    with Cluster() as cluster:
        cluster.publish_files({"image": CONTENT})
        proxy = TruncatingProxy(cluster.edges[0]["port"])
        cluster.edges[0]["port"] = proxy.port
        proxy.schedule_cuts(200_000, cut_count=int(not IS_CONTROL), before_cut=lambda: time.sleep(0.3))
        with run_squid(cluster) as port:
            command = ["curl", "-fsO", "--noproxy", "", "--proxy", f"http://127.0.0.1:{port}", "-w", "%{http_code}"]
            command += ["--etag-compare", "etag", "--etag-save", "etag", f"http://localhost:{proxy.port}/image"]
            results = [run_program(*command, cwd=cluster.directory) for _ in range(2)]
        require_condition([bool(result.returncode) for result in results] == [not IS_CONTROL, False], results)
        saved = (cluster.directory / "image").read_bytes()
    assert saved == CONTENT, f"the second run got {results[1].output}; {len(saved)} of {len(CONTENT)} bytes"
