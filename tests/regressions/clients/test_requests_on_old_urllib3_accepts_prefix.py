"""HTTP-3, P4: requests 2.30 or later on urllib3 1 accepts a cut body if the program offers `gzip, deflate, zstd`.

Trigger: the connection is cut after 1 MiB of 4. Debian's requests 2.28 on urllib3 1.26 sends the `User-Agent` of 2.32.
Expected, as in release 0.4.0: chunks, so that the cut raises an exception. Got: `Content-Length`, and exit status 0.
--control runs release 0.4.0.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, get_release_binary
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy

SCRIPT = """
import requests, sys, urllib3
url, certificate = sys.argv[1:]
session = requests.Session()
session.trust_env = False
if requests.__build__ < 0x023000:
    session.headers["User-Agent"] = "python-requests/2.32.3"
print(requests.__version__, urllib3.__version__)
print(len(session.get(url, verify=certificate, headers={"Accept-Encoding": "gzip, deflate, zstd"}).content))
"""


@pytest.mark.bug("W611", xfail=True)
def test_requests_on_old_urllib3_accepts_prefix():
    with Cluster(binary=get_release_binary("SPLITKEY_0_4") if IS_CONTROL else BINARY) as cluster:
        cluster.publish_files({"image": create_content(1, 4 * MIB)})
        proxy = TruncatingProxy(cluster.edges[0]["port"])
        proxy.schedule_cuts(MIB)
        url = f"https://localhost:{proxy.port}/image"
        result = run_program("/usr/bin/python3", "-c", SCRIPT, url, cluster.ca_certificate)
    assert "requests.exceptions.ChunkedEncodingError" in result.output, result.output
