"""HTTP-4, DIG-1: through `splitkey proxy`, conditional requests behave as they do at the site.

An nginx that uses HTTP/1.1 and adds `X-Forwarded-For` shares the loopback proxy with other machines. `curl --etag-compare
--etag-save` runs three times. Expected: 200, 304, 304. nginx drops a trailer, and the tag in the head would validate a cut copy (W74),
so each run downloads the file. `--control` leaves nginx out.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import run_nginx, run_program, start_splitkey_proxy


@pytest.mark.bug("B67", xfail=True)
def test_proxy_drops_etag_for_intermediary():
    with Cluster() as cluster:
        cluster.publish_files({"image": create_content(0, 2 * MIB)})
        port = start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost")
        field = "X-Forwarded-For $remote_addr"
        directives = (
            f"location / {{ proxy_pass http://127.0.0.1:{port}; proxy_http_version 1.1; proxy_set_header {field}; }}"
        )
        with run_nginx(cluster, directives) as ports:
            command = ["curl", "--noproxy", "*", "-fsO", "--cacert", cluster.ca_certificate, "-w", "%{http_code}"]
            url = f"http://127.0.0.1:{port}" if IS_CONTROL else f"https://localhost:{ports[0]}"
            command += [f"{url}/image", "--etag-compare", "etag", "--etag-save", "etag"]
            results = [run_program(*command, cwd=cluster.directory) for _ in range(3)]
        require_condition(not any(result.returncode for result in results), results)
    statuses = [result.output for result in results]
    assert statuses == ["200", "304", "304"], f"statuses {statuses}"
