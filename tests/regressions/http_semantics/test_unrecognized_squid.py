"""HTTP-3, HTTP-5: a squid that sends none of `Via`, `X-Forwarded-For` and `Cache-Control` is taken for Java, and gets chunks.

--control lets squid send `Cache-Control`.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content, write_files
from regressions.support.programs import ANONYMOUS_DIRECTIVES, run_program, run_squid
from regressions.support.tcp_proxies import TruncatingProxy

DIRECTIVES = ANONYMOUS_DIRECTIVES + "\nrequest_header_access Cache-Control deny all" * (not IS_CONTROL)
CONTENT = create_content(0, 900_000)


def download_through_squid(cluster, *options):
    """Returns curl's exit code and the saved content."""
    with run_squid(cluster, DIRECTIVES) as port:
        command = ["curl", "-fsSO", "--max-time", 15, "--user-agent", "mirror-job", *options]
        command += ["--noproxy", "", "--proxy", f"http://127.0.0.1:{port}"]
        result = run_program(*command, f"http://localhost:{cluster.edges[0]['port']}/image", cwd=cluster.directory)
    return result.returncode, (cluster.directory / "image").read_bytes()


@pytest.mark.bug("W72", xfail=True)
def test_http_1_0_client_notices_cut(deployed_cluster):
    deployed_cluster.publish_files({"image": CONTENT})
    proxy = TruncatingProxy(deployed_cluster.edges[0]["port"])
    deployed_cluster.edges[0]["port"] = proxy.port
    proxy.schedule_cuts(200_000, before_cut=lambda: time.sleep(0.3))
    exit_code, content = download_through_squid(deployed_cluster, "--http1.0")
    require_condition(len(content) < 200_000, "the download was not cut")
    assert exit_code != 0, f"curl exited with 0 and a prefix of {len(content)} bytes"


@pytest.mark.bug("H136", xfail=True)
def test_range_ends(deployed_cluster):
    deployed_cluster.publish_files({"image": CONTENT})
    write_files(deployed_cluster.directory, {"image": CONTENT[:100_000]})
    exit_code, content = download_through_squid(deployed_cluster, "-C", "-")
    assert (exit_code, content == CONTENT) == (0, True)
