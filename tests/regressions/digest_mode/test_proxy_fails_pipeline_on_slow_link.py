"""DIG-7, DIG-5: on a slow link with healthy nodes, `splitkey proxy` fails pipelined requests with "no data for 8s".

The proxy starts 16 bodies at once, and its stall timer counts decrypted 16 KiB records, not received bytes. Each session
then times out while it is receiving, and discards its incomplete 64 KiB group.
Trigger: 16 pipelined requests for 64 KiB files over a link of 128 kbit/s. No fault.
Expected: all 16 files in about 75 s. Got: a reset or 502, or no completion within 170 s.

`--control` sends the same requests one at a time over the same link. Needs `tc` (htb).
"""

import os
import socket
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.programs import start_splitkey_proxy

TIMEOUT = 170


@pytest.mark.manual
def test_proxy_fails_pipeline_on_slow_link():
    subprocess.run("ip link set lo up mtu 1500 gso_max_size 1500", shell=True, check=True)
    with Cluster() as cluster:
        edge, files = (
            cluster.edges[0],
            {f"/package-{index}.deb": create_content(index, 64 * KIB) for index in range(16)},
        )
        cluster.publish_files(files)
        os.environ["SPLITKEY_LOG"] = "splitkey_client=debug"
        port = start_splitkey_proxy(cluster, f"https://localhost:{edge['port']}", "--edge", edge["https_address"])
        subprocess.run(
            "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 128kbit && "
            "tc qdisc add dev lo parent 1:1 pfifo limit 20 && "
            f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {edge['port']} 0xffff flowid 1:1",
            shell=True,
            check=True,
        )
        requests = [f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode() for path in files]
        complete_count, cause, start_time = 0, "no error", time.monotonic()
        with socket.create_connection(("127.0.0.1", port)) as connection, connection.makefile("rb") as stream:
            connection.sendall(b"" if IS_CONTROL else b"".join(requests))
            try:
                for request, content in zip(requests, files.values()):
                    connection.settimeout(max(0.1, start_time + TIMEOUT - time.monotonic()))
                    connection.sendall(request if IS_CONTROL else b"")
                    head = list(iter(lambda: stream.readline().strip(), b""))
                    if b" 200 " not in head[0] or stream.read(len(content)) != content:
                        cause = head[0].decode()
                        break
                    complete_count += 1
            except OSError as error:
                cause = type(error).__name__
        duration, timeout_count = (
            time.monotonic() - start_time,
            (cluster.directory / "proxy.log").read_text().count("no data for"),
        )
        link_byte_count = (
            subprocess.check_output("tc -s class show dev lo", shell=True, text=True).split("Sent ")[1].split()[0]
        )
    assert complete_count == len(files), (
        f"{complete_count} of {len(files)} files in {duration:.0f} s ({cause}); {timeout_count} stall timeouts while the link carried {link_byte_count} bytes"
    )
