"""HTTP-3, P4 (W41): urllib accepts a prefix if the program of W41 also sets `Accept`.

Trigger: the program sets `Accept` and `Accept-Encoding`, and either wget's `User-Agent` or `Want-Digest`. The connection is cut.
Expected: chunked framing, so that the cut raises an exception. Release 0.3.0 does that for `Want-Digest`.
Got: `Content-Length`, and the read loop ends normally. The exception for curl's fields applies to every `User-Agent`.
--control omits `Accept`.
"""

import contextlib
import http.client
import urllib.request

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W46")
def test_urllib_with_accept_takes_prefix(cluster):
    cluster.publish_files({"image": create_content(1, 4 * MIB)})
    proxy, prefix_lengths = TruncatingProxy(cluster.edges[0]["port"]), {}
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=cluster.tls_context)
    )
    for name, value in (("User-Agent", "Wget/1.21.3"), ("Want-Digest", "sha-256")):
        headers = {name: value} | ({} if IS_CONTROL else {"Accept": "*/*"}) | {"Accept-Encoding": "identity"}
        proxy.schedule_cuts(MIB)
        response = opener.open(urllib.request.Request(f"https://localhost:{proxy.port}/image", headers=headers))
        with contextlib.suppress(http.client.IncompleteRead, OSError):
            length = 0
            while data := response.read(65536):
                length += len(data)
            prefix_lengths[name] = length
    assert not prefix_lengths, f"prefixes accepted without an error: {prefix_lengths}"
