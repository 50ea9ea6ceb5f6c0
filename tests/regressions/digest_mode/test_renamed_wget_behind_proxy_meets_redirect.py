"""P1, P4, DIG-1 (W68): through `splitkey proxy`, `wget --user-agent=Mozilla/5.0` exits with 0 and a wrong file.

Trigger: the operator moves a release to /archive and redirects its old URL, and the proxy's connection to its edge then
ends. The proxy resets the download, and wget's retry has a `Range`. The site refuses that request with 412, because it
recognizes wget by the order of its fields. The proxy drops those fields, so wget gets 301 and loses its offset.
With `--control`, the same wget downloads from the site itself, and fails with 412.

    default     the file keeps the prefix, and the whole content goes to a.iso.1
    output      with `-O`, the file has the prefix followed by the whole content
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_text_program, start_splitkey_proxy
from regressions.support.tcp_proxies import CuttingProxy


@pytest.mark.bug("W710", "default")
@pytest.mark.bug("W710", "output")
def test_renamed_wget_behind_proxy_meets_redirect(cluster):
    def move_release():
        cluster.publish_files({"archive/a.iso": content})
        apply_settings(cluster, '[[location]]\nprefix = "/release"\nredirect = "/archive"\n')

    content = create_content(1, 4 * MIB)
    cluster.publish_files({"release/a.iso": content})
    link = CuttingProxy(cluster.edges[0]["port"])
    link.set_fault(2 * MIB, move_release)
    site_url = f"https://localhost:{link.port}"
    if not IS_CONTROL:
        site_url = f"http://127.0.0.1:{start_splitkey_proxy(cluster, '--edge', f'127.0.0.1:{link.port}', 'localhost')}"
    options = ["--user-agent=Mozilla/5.0", "--no-proxy", "--waitretry=0", "--ca-certificate", cluster.ca_certificate]
    options += ["-O", "a.iso"] if "output" in ARGUMENTS else []
    result = run_text_program("wget", *options, f"{site_url}/release/a.iso", cwd=cluster.directory)
    require_condition(link.has_cut, "the connection was not cut")
    sizes = {path.name: path.stat().st_size for path in cluster.directory.glob("a.iso*")}
    is_correct = (cluster.directory / "a.iso").read_bytes() == content
    assert result.returncode != 0 or is_correct, f"wget exits with 0 and leaves {sizes}; expected {len(content)} bytes"
