"""DIG-2, DIG-5: the proxy did not resume a multipart response that a rate rule paces.

Trigger: the proxy's connection is cut during a response, which the origin sends itself while a `bytes_per_second` rule applies.

    multipart   the request has three ranges
    whole       the request has no range
    paced       the rule applies throughout
    added       the rule is added at the cut, so a paced body follows a manifest
    removed     the rule is removed at the cut, so a manifest follows a paced body
    replaced    the file is replaced by one of the same size at the cut, and the response must end with a prefix of the old one

The control has no cut.
"""

import contextlib
import http.client

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.programs import start_splitkey_proxy
from regressions.support.tcp_proxies import TruncatingProxy

RULE = '[[rule]]\nname = "images"\naction = "limit"\npaths = ["/image"]\nbytes_per_second = "2 MB"\n'
MULTIPART_HEADERS = {"User-Agent": "range-reader", "Range": "bytes=10-999999,4000000-6999999,2000000-2999999"}


def apply_rules(cluster, text):
    (cluster.directory / "rules.toml").write_text(text)
    run_checked(cluster, "rules", cluster.directory / "rules.toml")


def read_body(port):
    """Returns the bytes that arrive before the end of the body or a reset."""
    connection, received = http.client.HTTPConnection("127.0.0.1", port, timeout=60), bytearray()
    connection.request("GET", "/image", headers=MULTIPART_HEADERS if "multipart" in ARGUMENTS else {})
    response = connection.getresponse()
    require_condition(response.status == (206 if "multipart" in ARGUMENTS else 200), f"status {response.status}")
    with contextlib.suppress(ConnectionResetError):
        while chunk := response.read1(MIB):
            received += chunk
    return received


@pytest.mark.bug("H1380", "multipart", "paced")
@pytest.mark.bug("H1380", "multipart", "added")
@pytest.mark.bug("H1380", "multipart", "removed")
@pytest.mark.bug("H1380", "multipart", "replaced")
@pytest.mark.bug("H1380", "whole", "replaced")
def test_proxy_resumes_each_kind_of_body(deployed_cluster):
    cluster = deployed_cluster
    cluster.publish_files({"image": create_content(1, 8 * MIB)})
    expected = read_body(start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost"))
    if "added" not in ARGUMENTS:
        apply_rules(cluster, RULE)

    def change_site():
        if "replaced" in ARGUMENTS:
            cluster.publish_files({"image": create_content(2, 8 * MIB)})
        elif "paced" not in ARGUMENTS:
            apply_rules(cluster, RULE if "added" in ARGUMENTS else RULE.replace("/image", "/other"))

    link = TruncatingProxy(cluster.edges[0]["port"])
    link.schedule_cuts(3 * MIB // 2, 0 if IS_CONTROL else 1, change_site)
    options = ["--edge", f"127.0.0.1:{link.port}", "--stall-timeout", "60s"]
    received = read_body(start_splitkey_proxy(cluster, *options, "localhost"))
    require_condition(link.cut_count == 0, "the connection was not cut")
    is_prefix, is_complete = expected.startswith(received), len(received) == len(expected)
    expects_complete = IS_CONTROL or "replaced" not in ARGUMENTS
    assert (is_prefix, is_complete) == (True, expects_complete), f"{len(received)} of {len(expected)} bytes"
