"""HTTP-3, HTTP-12: apt-cacher-ng gets no `Content-Length`, which release 0.3.0 sent.

Trigger: a request with the fields of apt-cacher-ng 3.7.4, which resemble Java's. Without the length, the real program
answers a range of an uncached file with 200, and fetches a file again after a resumed cut.
`--control` sends `Host` first.
"""

import http.client

import pytest

from regressions.support.case import IS_CONTROL

FIELDS = [
    ("User-Agent", "Apt-Cacher-NG/3.7.4"),
    ("Host", "localhost"),
    ("Cache-Control", "max-age=0"),
    ("Accept", "application/octet-stream"),
    ("Accept-Encoding", "identity"),
    ("Connection", "keep-alive"),
]


@pytest.mark.bug("B27")
def test_apt_cacher_gets_no_length(cluster):
    connection = http.client.HTTPSConnection("localhost", cluster.edges[0]["port"], context=cluster.tls_context)
    connection.putrequest("GET", "/hello.txt", skip_host=True, skip_accept_encoding=True)
    for name, value in sorted(FIELDS, key=lambda field: IS_CONTROL and field[0] != "Host"):
        connection.putheader(name, value)
    connection.endheaders()
    length = connection.getresponse().getheader("Content-Length")
    assert length == "6", f"Content-Length is {length}"
