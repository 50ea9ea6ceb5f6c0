"""DNS-7: a busy `splitkey proxy` never leaves a drained edge, so that edge's `CONNECTIONS` never falls to 0.

The proxy resolves the site's name only when it has no idle session, and neither it nor the origin limits a session's age or
request count. After `edges drain`, the name resolves only to the other edge, and four times the TTL of 10 s passes. New clients
of the proxy still get their files from the drained edge. In the control, the proxy starts after the drain.
"""

import re
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.programs import run_program, start_splitkey_proxy

OBSERVATION_SECONDS = 40


def download_file(port):
    result = run_program("curl", "-fsS", "--noproxy", "*", "-o", "/dev/null", f"http://127.0.0.1:{port}/file")
    require_condition(result.returncode == 0, result.output)


@pytest.mark.bug("B632", xfail=True)
def test_proxy_stays_on_drained_edge():
    with Cluster(edge_count=2) as cluster:
        cluster.publish_files({"file": create_content(1, MIB)})
        drained_edge, other_edge = cluster.edges
        site, address = f"localhost:{drained_edge['port']}", f"127.0.0.2:{drained_edge['port']}"
        cluster.kill_node(other_edge)
        cluster.edit_config(other_edge, r'(?m)^https_address = ".*"', f'https_address = "{address}"')
        cluster.start_node(other_edge)
        cluster.wait_until_ready(other_edge)
        # The file stands for the answers of `splitkey dns`.
        hosts_path = cluster.directory / "hosts"
        hosts_path.write_text("127.0.0.1 localhost\n")
        subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)

        port = start_splitkey_proxy(cluster, site)
        if not IS_CONTROL:
            download_file(port)
        run_checked(cluster, "edges drain", drained_edge["name"])
        hosts_path.write_text("127.0.0.2 localhost\n")
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            connection_count = cluster.sum_metrics(other_edge, "edge_(open_)?connections$")
            if connection_count:
                break
            download_file(port)
            time.sleep(1)
        edge_list = re.sub(" +", " ", run_checked(cluster, "edges list").stdout)
        assert connection_count, f"every request of {OBSERVATION_SECONDS} s went to the drained edge:\n{edge_list}"
