"""HTTP-3, P4, W30: Python's clients accept a prefix if a program sets one more field beside its `User-Agent`.

Each argument selects a case; the default is all.
  encoding:  urllib with wget's `User-Agent` and its own `Accept-Encoding`. Release 0.3.0 fails too.
  digest:    `http.client` with `Want-Digest`, which is taken for aria2. Release 0.3.0 passes.
Expected: chunked framing, so that a cut raises an exception. Got: `Content-Length`, and the read loop ends normally.
--control omits that field.
"""

import contextlib
import http.client
import urllib.request

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.tcp_proxies import TruncatingProxy


def open_response(cluster, port, case):
    if case == "encoding":
        headers = {"User-Agent": "Wget/1.21.3"} | ({} if IS_CONTROL else {"Accept-Encoding": "identity"})
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=cluster.tls_context)
        )
        return opener.open(urllib.request.Request(f"https://localhost:{port}/image", headers=headers))
    connection = http.client.HTTPSConnection("localhost", port, context=cluster.tls_context)
    connection.request("GET", "/image", headers={} if IS_CONTROL else {"Want-Digest": "sha-256"})
    return connection.getresponse()


@pytest.mark.bug("W41")
def test_python_with_extra_field_accepts_prefix(cluster):
    cluster.publish_files({"image": create_content(1, 4 * MIB)})
    proxy, prefix_lengths = TruncatingProxy(cluster.edges[0]["port"]), {}
    for case in [argument for argument in ARGUMENTS if argument != "--control"] or ["encoding", "digest"]:
        proxy.schedule_cuts(MIB)
        response = open_response(cluster, proxy.port, case)
        with contextlib.suppress(http.client.IncompleteRead, OSError):
            length = 0
            while data := response.read(65536):
                length += len(data)
            prefix_lengths[case] = length
    assert not prefix_lengths, f"prefixes accepted without an error: {prefix_lengths}"
