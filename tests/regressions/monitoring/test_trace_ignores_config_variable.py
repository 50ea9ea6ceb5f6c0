"""`trace --edge NAME` ignores SPLITKEY_CONFIG, which the other commands read, and looks the name up in DNS."""

import subprocess

import pytest


@pytest.mark.bug("B150")
def test_trace_reads_config_variable(cluster):
    edge = cluster.edges[0]
    url = f"https://localhost:{edge['port']}/hello.txt"
    for options in (["--edge", edge["name"]], ["--edge", f"127.0.0.1:{edge['port']}"], []):
        result = subprocess.run(
            [cluster.program, "trace", url, "--cacert", cluster.ca_certificate, *options],
            env=cluster.environment | {"SPLITKEY_CONFIG": cluster.admin_config},
            capture_output=True,
            text=True,
            check=False,
        )
        assert result.returncode == 0, f"{options}: {result.stderr}"
