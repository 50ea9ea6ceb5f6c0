"""DIG-5, HTTP-13: under a `bytes_per_second` rule, `curl --etag-compare` gets no tag through `splitkey proxy`.

The origin sends a paced body itself, and frames it for curl although its client is the proxy: in chunks, with `ETag` as a
trailer. The proxy drops that trailer, and has neither a tag nor a length with which it could resume.

    default     curl saves no tag, so every run downloads the file again
    cut         the proxy's connection to its edge ends once, and curl fails although the file is unchanged

With `--control`, there is no rule. With `cut`, the control keeps the rule, and curl sends no condition.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.programs import run_program, start_splitkey_proxy
from regressions.support.tcp_proxies import CuttingProxy

RULE = '[[rule]]\nname = "images"\naction = "limit"\npaths = ["/iso"]\nbytes_per_second = "10 MB"\n'


@pytest.mark.bug("B716", "default")
@pytest.mark.bug("B716", "cut")
def test_rate_rule_removes_etag_at_proxy(cluster):
    content, is_cut = create_content(1, 30 * MIB), "cut" in ARGUMENTS
    cluster.publish_files({"iso/a.iso": content})
    if is_cut or not IS_CONTROL:
        (cluster.directory / "rules.toml").write_text(RULE)
        run_checked(cluster, "rules", cluster.directory / "rules.toml")
    link = CuttingProxy(cluster.edges[0]["port"])
    link.set_fault(2 * MIB if is_cut else None)
    port = start_splitkey_proxy(cluster, "--edge", f"127.0.0.1:{link.port}", "localhost")
    options = ["-fsS", "--noproxy", "*", "-o", "a.iso", "-w", "%{http_code}"]
    options += [] if is_cut and IS_CONTROL else ["--etag-compare", "tag", "--etag-save", "tag"]
    command = ["curl", *options, f"http://127.0.0.1:{port}/iso/a.iso"]
    (cluster.directory / "tag").touch()
    result = run_program(*command, cwd=cluster.directory)
    is_complete = result.returncode == 0 and (cluster.directory / "a.iso").read_bytes() == content
    if is_cut:
        require_condition(link.has_cut, "the connection was not cut")
        assert is_complete, result.output
    else:
        require_condition(is_complete, result.output)
        status = run_program(*command, cwd=cluster.directory).output
        assert status == "304", f"the second run got {status}"
