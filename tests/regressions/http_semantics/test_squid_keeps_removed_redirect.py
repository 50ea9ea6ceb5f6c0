"""HTTP-2, HTTP-7: a squid with default settings goes on answering with a permanent redirect that the site has removed.

Trigger: squid gets the redirect in the second in which the URL becomes a file, as it does at any busy URL. The redirect is
one of the settings or, with --directory, that of a directory which a publish replaces. It has no validator, so squid
revalidates with its `Date`. That is also the file's `Last-Modified`, so the origin answers 304.
Expected: the file. In the control, squid's last request precedes the change by 2 s.
"""

import email.utils
import http.client
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.commands import apply_settings
from regressions.support.http_client import fetch_path
from regressions.support.programs import run_squid

ATTEMPT_COUNT = 10


def fetch_through_squid(port, path):
    """Returns the status and the Unix time of `Date`."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    connection.request("GET", f"http://localhost{path}")
    response = connection.getresponse()
    connection.close()
    return response.status, email.utils.parsedate_to_datetime(response.getheader("Date")).timestamp()


def create_redirect(cluster, path):
    if "--directory" in ARGUMENTS:
        cluster.publish_files({"latest/a": b"a"}, "--prefix", path.removesuffix("/latest"))
    else:
        cluster.publish_files({path: b"current", "/previous": b"previous"})
        apply_settings(cluster, f'[[location]]\npath = "{path}"\nredirect = "/previous"\n')


def remove_redirect(cluster, path):
    if "--directory" in ARGUMENTS:
        prefix = path.removesuffix("/latest")
        cluster.publish_files({"latest": b"current"}, "--prefix", prefix, "--delete", "--max-delete", 1)
    else:
        apply_settings(cluster, "# No redirect\n")


@pytest.mark.bug("W1322")
@pytest.mark.bug("W1322", "--directory")
def test_squid_keeps_removed_redirect(deployed_cluster):
    cluster = deployed_cluster
    with run_squid(cluster) as port:
        for index in range(ATTEMPT_COUNT):
            path = f"/archive-{index}/latest"
            create_redirect(cluster, path)
            time.sleep(3 - time.time() % 1)
            status, redirect_time = fetch_through_squid(port, path)
            require_condition(status == 301, f"status {status} before the change")
            if IS_CONTROL:
                time.sleep(2)
            remove_redirect(cluster, path)
            if IS_CONTROL or time.time() < redirect_time + 1:
                break
        else:
            require_condition(False, f"none of {ATTEMPT_COUNT} changes ended in the second of squid's request")
        time.sleep(2)
        require_condition(fetch_path(cluster, path)[2] == b"current", "the site does not serve the file")
        statuses = [fetch_through_squid(port, path)[0] for _ in range(3)]
    assert statuses == [200] * 3, f"squid answers {statuses} after the change"
