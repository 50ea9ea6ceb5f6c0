"""HTTP-6, HTTP-12: through `splitkey proxy`, libtorrent's later range requests get 412 for a file that was ever replaced.

Trigger: libtorrent's request sequence: `User-Agent` in a connection's first request, and only `Host` and `Range` in the second.
Expected: 206 twice, as at the site. Got: 206 and 412, because the proxy adds `User-Agent: splitkey/VERSION` to the second.

`--control` sends the requests to the edge.
"""

import http.client

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.programs import start_splitkey_proxy


@pytest.mark.bug("B17")
def test_proxy_loses_web_seed_exemption(cluster):
    edge, statuses = cluster.edges[0], []
    for content in (b"1" * 1000, b"2" * 1000):
        cluster.publish_files({"image.iso": content})
    port = start_splitkey_proxy(cluster, f"https://localhost:{edge['port']}", "--edge", edge["https_address"])
    connection = (
        http.client.HTTPSConnection("localhost", edge["port"], context=cluster.tls_context)
        if IS_CONTROL
        else http.client.HTTPConnection("127.0.0.1", port)
    )
    for fields in ({"User-Agent": "libtorrent/2.0.8.0", "Range": "bytes=100-199"}, {"Range": "bytes=200-299"}):
        connection.putrequest("GET", "/image.iso", skip_accept_encoding=True)
        for name, value in fields.items():
            connection.putheader(name, value)
        connection.endheaders()
        response = connection.getresponse()
        response.read()
        statuses.append(response.status)
    assert statuses == [206, 206], f"statuses {statuses}"
