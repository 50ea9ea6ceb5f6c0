"""HTTP-7, HTTP-12: once a permanent redirect leads to another server, all clients of a squid with default settings get 412.

Trigger: squid has stored the URL's earlier redirect, and revalidates it with `If-Modified-Since`. The origin takes that for
the date of a client's copy. squid passes the 412 on and keeps its entry, so every later request fails too.
Expected: the new redirect, because no client sends a condition. In the control, squid has not seen the earlier redirect.
"""

import http.client
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import apply_settings
from regressions.support.programs import run_squid


def fetch_through_squid(port):
    """Returns the status and `Location`."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    connection.request("GET", "http://localhost/releases/image.iso")
    response = connection.getresponse()
    connection.close()
    return response.status, response.getheader("Location")


def redirect_releases(cluster, url):
    apply_settings(cluster, f'[[location]]\nprefix = "/releases"\nredirect = "{url}"\n')
    time.sleep(2)


@pytest.mark.bug("H1323")
def test_squid_refuses_changed_redirect(deployed_cluster):
    with run_squid(deployed_cluster) as port:
        redirect_releases(deployed_cluster, "https://old.example")
        if not IS_CONTROL:
            response = fetch_through_squid(port)
            require_condition(response == (301, "https://old.example/image.iso"), response)
            time.sleep(2)
        redirect_releases(deployed_cluster, "https://new.example")
        responses = [fetch_through_squid(port) for _ in range(3)]
    assert responses == [(301, "https://new.example/image.iso")] * 3, f"squid answers {responses}"
