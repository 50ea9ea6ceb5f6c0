"""SEC-10: no input from a client causes a panic.

Trigger: the site settings give a path a Content-Type of 2,000 bytes (8 KiB of fields are allowed), and a client asks
`splitkey proxy` for 512 ranges of it.
Expected: a response, or the end of that connection.
Got: the manifest exceeds the relay link's limit of 1 MiB per frame, and an assertion aborts the origin. The proxy's
retries abort further origins until the quorum is lost.
"""

import http.client
import socket
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import create_content
from regressions.support.fault_cluster import FaultCluster
from regressions.support.waiting import wait_until


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.mark.manual
def test_long_manifest_aborts_origins():
    CONTENT_TYPE = "text/plain; profile=".ljust(100 if IS_CONTROL else 2000, "a")

    with FaultCluster(origin_count=3) as cluster:
        cluster.publish_files({"/file": create_content("file", 4_000_000)})
        settings_path = cluster.directory / "settings.toml"
        settings_path.write_text(f'[[location]]\npath = "/file"\nheaders.Content-Type = "{CONTENT_TYPE}"\n')
        result = cluster.run_command("settings", settings_path)
        if result.returncode != 0:
            print(f"the settings are refused: {result.output[:200]}")
            return
        edge_port = cluster.edges[0]["port"]
        proxy_port = edge_port + 100
        cluster.children.append(
            subprocess.Popen(
                [
                    cluster.program,
                    "proxy",
                    "--cacert",
                    cluster.ca_certificate,
                    "--listen",
                    f"127.0.0.1:{proxy_port}",
                    f"https://localhost:{edge_port}",
                ],
                stderr=subprocess.DEVNULL,
            )
        )
        require_condition(wait_until(lambda: is_listening(proxy_port), 10, interval=0.2), "the proxy does not listen")
        connection = http.client.HTTPConnection("127.0.0.1", proxy_port, timeout=90)
        connection.request(
            "GET", "/file", headers={"Range": "bytes=" + ",".join(f"{offset}-{offset}" for offset in range(0, 1024, 2))}
        )
        log_line("status:", connection.getresponse().status)
        time.sleep(2)
        exit_codes = [origin["process"].poll() for origin in cluster.origins]
        log_line([panic for origin in cluster.origins for panic in cluster.list_panics(origin)][:1])
    assert exit_codes == [None] * 3, f"exit codes of the origins (None while running): {exit_codes}"
