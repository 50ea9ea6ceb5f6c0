"""SEC-14: without `plain_http`, apt with an `http://` source and no CA certificates updates nothing and exits with 0.

Expected: `update` fails, or the package can be downloaded. In --control apt has the site's CA certificate.
"""

import pytest

from regressions.clients.test_apt_without_certificates import run_apt
from regressions.support.case import IS_CONTROL
from regressions.support.cluster import DeployedCluster, create_content, find_free_port
from regressions.support.programs import create_repository, run_text_program


@pytest.mark.bug("H171", xfail=True)
def test_apt_without_certificates_exits_with_0():
    port = find_free_port()
    with DeployedCluster(edge_settings=[f"http_address=127.0.0.1:{port}"]) as cluster:
        cluster.publish_files(create_repository("debian", [create_content(1, 100_000)]))
        if IS_CONTROL:
            run_text_program(
                "mount", "--bind", cluster.ca_certificate, "/etc/ssl/certs/ca-certificates.crt", check=True
            )
        update_exit_code, download_exit_code = run_apt(cluster.directory / "apt", f"http://localhost:{port}/debian")
    assert update_exit_code != 0 or download_exit_code == 0
