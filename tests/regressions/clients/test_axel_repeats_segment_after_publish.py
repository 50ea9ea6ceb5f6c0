"""P7, H27: axel still repeats a refused segment without end if the file is replaced while it runs.

Trigger: axel has passed its probe, the file is replaced, and one of its connections is cut.
Expected: axel ends, with the file or an error. Got: it opens new connections for as long as it runs, each with a 412.
`--control` cuts the connection without a publish.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.tcp_proxies import TruncatingProxy

TIMEOUT_SECONDS = 20


@pytest.mark.bug("H41", xfail=True)
def test_axel_repeats_segment_after_publish():
    with Cluster() as cluster:
        cluster.publish_files({"image.iso": create_content(1, 8 * MIB)})
        proxy = TruncatingProxy(cluster.edges[0]["port"])
        replacement = {"other" if IS_CONTROL else "image.iso": create_content(2, 8 * MIB)}
        proxy.schedule_cuts(MIB, before_cut=lambda: cluster.publish_files(replacement))
        command = ["axel", "--insecure", "--quiet", f"https://localhost:{proxy.port}/image.iso"]
        cluster.children.append(subprocess.Popen(command, cwd=cluster.directory))
        try:
            exit_code = cluster.children[-1].wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            exit_code = None
        require_condition(proxy.cut_count == 0, "no connection was cut")
        counts = cluster.get_metrics(cluster.origins[0], "origin_responses_total")
    assert exit_code is not None, f"axel's exit code within {TIMEOUT_SECONDS} s: {exit_code}; responses: {counts}"
