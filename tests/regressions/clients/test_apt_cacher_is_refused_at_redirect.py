"""HTTP-12: apt-cacher-ng gets 412 for a cached index whose URL has become a redirect, although it sends `If-Range`.

Trigger: a request with the fields with which apt-cacher-ng 3.7.4 revalidates `InRelease`. They have wget's order. The real
program passes the 412 on to its client and drops its copy, so every second update fails. Behind nginx, all succeed.
Expected: the redirect. In the control, `Accept` is the last field.
"""

import http.client

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import apply_settings
from regressions.support.http_client import fetch_path

CONTENT = b"index" * 1000


@pytest.mark.bug("H1324")
def test_apt_cacher_is_refused_at_redirect(deployed_cluster):
    cluster = deployed_cluster
    cluster.publish_files({"debian/InRelease": CONTENT, "archive/InRelease": CONTENT})
    fields = [
        ("User-Agent", "Apt-Cacher-NG/3.7.4"),
        ("Host", "localhost"),
        ("If-Range", fetch_path(cluster, "/debian/InRelease")[1]["last-modified"]),
        ("Range", f"bytes={len(CONTENT) - 1}-"),
        ("Cache-Control", "max-age=0"),
        ("Accept", "application/octet-stream"),
        ("Accept-Encoding", "identity"),
        ("Connection", "keep-alive"),
    ]
    apply_settings(cluster, '[[location]]\nprefix = "/debian"\nredirect = "https://localhost/archive"\n')

    connection = http.client.HTTPSConnection("localhost", cluster.edges[0]["port"], context=cluster.tls_context)
    connection.putrequest("GET", "/debian/InRelease", skip_host=True, skip_accept_encoding=True)
    for name, value in sorted(fields, key=lambda field: IS_CONTROL and field[0] == "Accept"):
        connection.putheader(name, value)
    connection.endheaders()
    response = connection.getresponse()
    assert response.status == 301, response.read().decode()
