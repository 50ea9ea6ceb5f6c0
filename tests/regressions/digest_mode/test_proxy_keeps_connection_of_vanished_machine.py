"""DIG-10: a shared proxy keeps the connection of a machine that vanished during a download for 15 minutes or more.

docs/digest-mode.md says that such a connection is closed after about 150 s. The proxy relies on TCP keep-alive, which the kernel
does not use while data is unacknowledged or unsent. With `max_connections = 1`, the next client therefore still waits after 200 s.
In the control, the machine vanishes while its connection is idle.
"""

import socket
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, create_content, find_free_port
from regressions.support.programs import run_program
from regressions.support.waiting import wait_until

PROXY_ADDRESS, VANISHED_ADDRESS = "10.1.0.1", "10.1.0.2"
TIMEOUT_SECONDS = 200


@pytest.mark.manual
@pytest.mark.bug("B634", xfail=True)
def test_proxy_keeps_connection_of_vanished_machine(cluster):
    cluster.publish_files({"image": create_content(1, 64 * MIB)})
    for address in (PROXY_ADDRESS, VANISHED_ADDRESS):
        subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
    port, config_path, log_path = find_free_port(), cluster.directory / "proxy.toml", cluster.directory / "proxy.log"
    config_path.write_text(
        f'sites = ["localhost:{cluster.edges[0]["port"]}"]\ncacert = "{cluster.ca_certificate}"\n'
        f'listen = "{PROXY_ADDRESS}:{port}"\nallowed_networks = ["10.1.0.0/16"]\nmax_connections = 1\n'
    )
    with open(log_path, "wb") as log:
        cluster.children.append(subprocess.Popen([BINARY, "proxy", "--config", config_path], stderr=log))
    require_condition(wait_until(lambda: "listening" in log_path.read_text(), 30), "the proxy did not start")

    with socket.create_connection((PROXY_ADDRESS, port), source_address=(VANISHED_ADDRESS, 0)) as connection:
        path = "/hello.txt" if IS_CONTROL else "/image"
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: {PROXY_ADDRESS}\r\n\r\n".encode())
        require_condition(connection.recv(MIB).startswith(b"HTTP/1.1 200"), "the download did not start")
        for direction in ("--source", "--destination"):
            subprocess.run(["iptables", "--append", "INPUT", direction, VANISHED_ADDRESS, "--jump", "DROP"], check=True)

    url = f"http://{PROXY_ADDRESS}:{port}/hello.txt"
    result = run_program("curl", "-fsS", "--noproxy", "*", "-m", TIMEOUT_SECONDS, url, timeout=TIMEOUT_SECONDS + 10)
    assert result.returncode == 0, result.output
