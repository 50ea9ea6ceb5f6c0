"""HTTP-1, HTTP-12: two twins of W6 and H32 at a guarded URL.

`proxy` must forward the fields by which the site tells a shared cache from a browser, and pip must not be offered ranges,
which `--use-feature=fast-deps` would use. `--control` never replaces the file.
"""

import http.client

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.programs import start_splitkey_proxy


@pytest.mark.bug("W6")
def test_guard_depends_on_client_fields():
    with Cluster() as cluster:
        for content in [b"second"] if IS_CONTROL else [b"first", b"second"]:
            cluster.publish_files({"file": content})
        port = start_splitkey_proxy(cluster, f"localhost:{cluster.edges[0]['port']}")

        def get_response(fields):
            connection = http.client.HTTPConnection("127.0.0.1", port)
            connection.request("GET", "/file", headers=fields)
            return connection.getresponse()

        first = get_response({"User-Agent": "pip/23.2"})
        cache_fields = {"If-Modified-Since": first.getheader("Last-Modified"), "Via": "1.1 cache"}
        browser_fields = {"If-None-Match": first.getheader("ETag"), "Sec-Fetch-Mode": "cors"}
        statuses = [get_response({"Range": "bytes=2-"} | fields).status for fields in (cache_fields, browser_fields)]
        actual = (first.getheader("Accept-Ranges"), *statuses)
    expected = ("bytes", 304, 304) if IS_CONTROL else (None, 412, 304)
    assert actual == expected, f"pip's Accept-Ranges, and the statuses for a cache and a browser: {actual}"
