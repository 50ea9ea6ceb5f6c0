"""DIG-1, DIG-6, HTTP-8: `proxy` answers with another site's file, and with another path's.

Trigger: two sites share a host name on different ports; a path has `..` after an empty segment or an escaped slash.
Expected: the same body as without the proxy. --control requests only the first site, with plain paths.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.programs import run_program, start_splitkey_proxy


@pytest.mark.bug("W25")
def test_proxy_ignores_port_of_site():
    with Cluster() as first, Cluster() as second:
        first.publish_files({"file": b"first site", "directory/file": b"first site, directory"})
        second.publish_files({"file": b"second site"})
        bundle = first.directory / "bundle.pem"
        bundle.write_text(Path(first.ca_certificate).read_text() + Path(second.ca_certificate).read_text())
        first.ca_certificate = bundle
        sites = [f"localhost:{cluster.edges[0]['port']}" for cluster in (first, second)]
        port, failures = start_splitkey_proxy(first, *sites), []
        for url in (
            [f"{sites[0]}/file"]
            if IS_CONTROL
            else [f"{sites[1]}/file", f"{sites[0]}/directory//../file", f"{sites[0]}/directory%2Fx/../file"]
        ):
            expected = run_program("curl", "-fsS", "--path-as-is", "--cacert", bundle, f"https://{url}")
            actual = run_program(
                "curl", "-fsS", "--path-as-is", "--noproxy", "", "-x", f"127.0.0.1:{port}", f"http://{url}"
            )
            require_condition(expected.returncode == 0, expected.output)
            if actual.returncode == 0 and actual.stdout != expected.stdout:
                failures.append(f"{url} gave {actual.output!r} instead of {expected.output!r}")
    assert not failures, "; ".join(failures) or "the proxy gave no other file"
