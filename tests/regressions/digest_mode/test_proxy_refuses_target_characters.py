"""DIG-6, SEC-14, HTTP-6: `splitkey proxy` and an edge's port 80 answer 400 for URLs that the site serves.

Trigger: curl sends a backtick, `<` or `>` in a path, or a quotation mark in a query, as it is. The site accepts these.
With `--control`, they are percent-encoded.

    proxy       through `splitkey proxy`
    redirect    through the edge's `http_address`
"""

import urllib.parse

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import get_spare_port
from regressions.support.programs import run_program, start_splitkey_proxy

NAMES = ["List`1.html", "Vec<T>.html"]
TARGETS = [*NAMES, 'hello.txt?version="{etag}"']


@pytest.mark.bug("B715", "proxy")
@pytest.mark.bug("B715", "redirect")
def test_proxy_refuses_target_characters(cluster):
    def run_curl(url, output_format="%{http_code}"):
        options = ["-sgL", "--noproxy", "*", "--cacert", cluster.ca_certificate, "-o", "/dev/null"]
        return run_program("curl", *options, "-w", output_format, url).output

    cluster.publish_files(dict.fromkeys(NAMES, b"text"))
    edge = cluster.edges[0]
    if "proxy" in ARGUMENTS:
        port = start_splitkey_proxy(cluster, "--edge", edge["https_address"], "localhost")
    else:
        port = get_spare_port(cluster, 0)
        cluster.edit_config(edge, "^", f'http_address = "127.0.0.1:{port}"\n')
        cluster.kill_node(edge)
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
    site_url = f"https://localhost:{edge['port']}"
    etag = run_curl(f"{site_url}/hello.txt", "%header{etag}").strip('"')
    statuses = {}
    for target in (target.format(etag=etag) for target in TARGETS):
        target = urllib.parse.quote(target, safe="?=") if IS_CONTROL else target
        require_condition(run_curl(f"{site_url}/{target}") == "200", f"the site does not serve {target}")
        statuses[target] = run_curl(f"http://localhost:{port}/{target}")
    assert set(statuses.values()) == {"200"}, statuses
