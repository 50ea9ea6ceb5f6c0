"""HTTP-3, P4: a Python program whose request equals that of a client which notices a cut gets `Content-Length`, and accepts a prefix.

--go    `http.client` sets `User-Agent` and then `Accept-Encoding`, which is the request of Go.
--curl  urllib sets all of curl's fields, its name included.
--control leaves the fields to the library.
"""

import contextlib
import http.client
import urllib.request

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.tcp_proxies import TruncatingProxy

GO_FIELDS = {"User-Agent": "mirror-job/1", "Accept-Encoding": "gzip"}
CURL_FIELDS = {"User-Agent": "curl/8.14.1", "Accept": "*/*", "Accept-Encoding": "identity"}


def open_response(cluster, port):
    if "--go" in ARGUMENTS:
        connection = http.client.HTTPSConnection("localhost", port, context=cluster.tls_context)
        connection.request("GET", "/image", headers={} if IS_CONTROL else GO_FIELDS)
        return connection.getresponse()
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=cluster.tls_context)
    request = urllib.request.Request(f"https://localhost:{port}/image", headers={} if IS_CONTROL else CURL_FIELDS)
    return urllib.request.build_opener(*handlers).open(request)


@pytest.mark.bug("W17", "--go", xfail=True)
@pytest.mark.bug("W46", "--curl", xfail=True)
def test_unrecognized_python_accepts_prefix(deployed_cluster):
    deployed_cluster.publish_files({"image": create_content(1, 4 * MIB)})
    proxy = TruncatingProxy(deployed_cluster.edges[0]["port"])
    proxy.schedule_cuts(MIB)
    response, length = open_response(deployed_cluster, proxy.port), 0
    with contextlib.suppress(http.client.IncompleteRead, OSError):
        while data := response.read(65536):
            length += len(data)
        pytest.fail(f"the program got {length} of {4 * MIB} bytes without an error")
