"""HTTP-3, P4: requests on urllib3 1 accepts a prefix if the program sets an `Accept-Encoding` that ends with zstd.

Trigger: the value is a browser's, or that of urllib3 2. Expected, as in release 0.4.0: chunks, so that a cut raises an
exception. Got: `Content-Length`, and exit status 0. --control omits zstd.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy

SCRIPT = """
import requests, sys
url, certificate, encodings = sys.argv[1:]
session = requests.Session()
session.trust_env = False
print(len(session.get(url, verify=certificate, headers={"Accept-Encoding": encodings}).content))
"""


@pytest.mark.bug("W101")
def test_requests_with_browser_encodings_accepts_prefix(cluster):
    cluster.publish_files({"image": create_content(1, 4 * MIB)})
    proxy = TruncatingProxy(cluster.edges[0]["port"])
    url = f"https://localhost:{proxy.port}/image"
    for encodings in ["gzip, deflate, br"] if IS_CONTROL else ["gzip, deflate, br, zstd", "gzip, deflate, zstd"]:
        proxy.schedule_cuts(MIB)
        result = run_program("/usr/bin/python3", "-c", SCRIPT, url, cluster.ca_certificate, encodings)
        assert "requests.exceptions.ChunkedEncodingError" in result.output, f"{encodings}: {result.output}"
