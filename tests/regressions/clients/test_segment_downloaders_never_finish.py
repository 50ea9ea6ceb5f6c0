"""HTTP-1: axel and wget2 repeat a segment that the resume guard refuses without end. Expected: the file, or a prompt failure."""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import CuttingProxy

TIMEOUT_SECONDS, TIMEOUT_EXIT_CODE = 20, 124


def publish_image(cluster, version):
    cluster.publish_files({"image": create_content(version, 8 * MIB)})


@pytest.mark.bug("H27", xfail=True)
def test_renamed_axel_ends(deployed_cluster):
    """Trigger: axel has another `User-Agent`, and the file was once replaced. --control keeps its own."""
    for version in (1, 2):
        publish_image(deployed_cluster, version)
    # axel's host name verification rejects the development certificate.
    command = ["timeout", TIMEOUT_SECONDS, "axel", "--insecure", *["--user-agent=mirror-job"] * (not IS_CONTROL)]
    url = f"https://localhost:{deployed_cluster.edges[0]['port']}/image"
    assert run_program(*command, url, cwd=deployed_cluster.directory).returncode != TIMEOUT_EXIT_CODE


@pytest.mark.bug("H106", xfail=True)
def test_wget2_ends_after_first_replacement(deployed_cluster):
    """Trigger: the file is first replaced during the run, and a connection is cut. --control only cuts it."""
    cluster, proxy = deployed_cluster, CuttingProxy(deployed_cluster.edges[0]["port"])
    publish_image(cluster, 1)
    proxy.set_fault(MIB // 2, lambda: IS_CONTROL or publish_image(cluster, 2))
    command = ["timeout", TIMEOUT_SECONDS, "wget2", "--ca-certificate", cluster.ca_certificate, "--chunk-size=1M"]
    result = run_program(*command, "--max-threads=1", f"https://localhost:{proxy.port}/image", cwd=cluster.directory)
    require_condition(proxy.has_cut, "the connection was not cut")
    assert result.returncode != TIMEOUT_EXIT_CODE
