"""DIG-2, DIG-3, DIG-5: under a `bytes_per_second` rule, `get` and `proxy` cannot resume an unchanged file.

The origin sends a paced body itself, and a manifest if the requested length fits the client's burst of one second. An edge
dies when less than that remains, so the resumption at the other edge gets a manifest for a body that began without one. The
client takes the different transport for another version: the proxy resets its client, and `get --output -` exits with 6.
With `--new-rule`, the rule is added during the download, and the resumption gets a paced body after a manifest.
The control has no rule.
"""

import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.programs import start_splitkey_proxy

RULE = '[[rule]]\nname = "images"\naction = "limit"\npaths = ["/iso"]\nbytes_per_second = "{rate} MB"\n'


def apply_rate_rule(cluster, megabytes_per_second):
    if not IS_CONTROL:
        path = cluster.directory / "rules.toml"
        path.write_text(RULE.format(rate=megabytes_per_second))
        run_checked(cluster, "rules", path)


@pytest.mark.bug("H646", xfail=True)
@pytest.mark.bug("H646", "--proxy", xfail=True)
@pytest.mark.bug("H646", "--proxy", "--new-rule", xfail=True)
def test_rate_rule_prevents_digest_resumption():
    is_rule_new = "--new-rule" in ARGUMENTS
    content = create_content(1, 120_000_000)
    with Cluster(edge_count=2) as cluster:
        cluster.publish_files({"iso/live.iso": content})
        if not is_rule_new:
            apply_rate_rule(cluster, 60)
        edge_options = [value for edge in cluster.edges for value in ("--edge", edge["https_address"])]
        if "--proxy" in ARGUMENTS:
            port = start_splitkey_proxy(cluster, "localhost", *edge_options)
            command = ["curl", "-sS", "--noproxy", "*", f"http://127.0.0.1:{port}/iso/live.iso"]
        else:
            url = "https://localhost/iso/live.iso"
            command = [BINARY, "get", url, "--output", "-", "--cacert", cluster.ca_certificate, *edge_options]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        cluster.children.append(process)
        received = process.stdout.read(61_000_000)
        if is_rule_new:
            apply_rate_rule(cluster, 60)
        counts = [cluster.sum_metrics(edge, "edge_(open_)?connections$") for edge in cluster.edges]
        require_condition(min(counts) == 0 < max(counts), f"expected connections at one edge, found {counts}")
        cluster.kill_node(cluster.edges[counts.index(max(counts))])
        received += process.stdout.read()
        exit_code, message = process.wait(), process.stderr.read().decode()
        is_complete = received == content
        assert (exit_code, is_complete) == (0, True), f"{len(received)} of {len(content)} bytes: {message}"
