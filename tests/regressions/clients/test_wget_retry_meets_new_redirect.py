"""wget exits with 0 and a wrong file if its URL becomes a redirect to the same content before a retry (P1, P4).

Trigger: the operator moves a release to /archive and redirects its old URL, and a running download is then cut. wget's
retry has a `Range` and gets 301, because the content is the same. wget drops its offset at a redirect.
With `--control`, the connection is cut but nothing moves. Release 0.3.0 does the same.

    default     the file keeps the prefix, and the whole content goes to a.iso.1
    output      with `-O`, the file has the prefix followed by the whole content
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.programs import run_text_program
from regressions.support.tcp_proxies import CuttingProxy

SETTINGS = b'[[location]]\nprefix = "/release"\nredirect = "/archive"\n'


@pytest.mark.bug("W68", "default")
@pytest.mark.bug("W68", "output")
def test_wget_retry_meets_new_redirect():
    def move_release():
        cluster.publish_files({"archive/a.iso": content})
        write_files(cluster.directory, {"settings.toml": SETTINGS})
        result = cluster.run_command("settings", cluster.directory / "settings.toml")
        require_condition(result.returncode == 0, result.output)

    with Cluster() as cluster:
        content = create_content(1, MIB)
        cluster.publish_files({"release/a.iso": content})
        proxy = CuttingProxy(cluster.edges[0]["port"])
        proxy.set_fault(400_000, None if IS_CONTROL else move_release)
        options = ["--no-proxy", "--waitretry=0", "--ca-certificate", cluster.ca_certificate]
        options += ["-O", "a.iso"] if "output" in ARGUMENTS else []
        result = run_text_program(
            "wget", *options, f"https://localhost:{proxy.port}/release/a.iso", cwd=cluster.directory
        )
        require_condition(proxy.has_cut, "the connection was not cut")
        sizes = {path.name: path.stat().st_size for path in cluster.directory.glob("a.iso*")}
        assert result.returncode != 0 or (cluster.directory / "a.iso").read_bytes() == content, (
            f"wget exits with {result.returncode} and leaves {sizes}; the file has {len(content)} bytes"
        )
