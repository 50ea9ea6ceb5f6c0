"""SEC-10, AVL-7: one digest-mode request with many ranges aborts the origin.

Trigger: the site settings give a file a `Content-Type` of 2,100 bytes (the documented limit is 8 KiB), and a
client with ALPN `splitkey-manifest/1` requests 512 ranges of it (the documented maximum).
Expected: a manifest, a 200 response, a refusal, or rejected settings.
Got: the manifest repeats the type in each part and exceeds the 1 MiB of one `Raw` frame, so the origin panics.
One request for each origin stops the site.
`--control` requests 400 ranges.
"""

import contextlib
import socket
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import KIB, Cluster, create_content

RANGE_COUNT = 400 if IS_CONTROL else 512


@pytest.mark.bug("X10")
def test_manifest_over_frame_limit_aborts_origin():
    with Cluster(3, 1) as cluster:
        cluster.publish_files({"/data.bin": create_content("data", 64 * KIB)})
        settings_path = cluster.directory / "settings.toml"
        settings_path.write_text(
            f'[[location]]\npath = "/data.bin"\nheaders.Content-Type = "{"application/ld+json; profile=".ljust(2100, "x")}"\n'
        )
        result = cluster.run_command("settings", settings_path)
        if result.returncode:
            print(f"the settings are refused: {result.output[:200]}")
            return
        cluster.tls_context.set_alpn_protocols(["splitkey-manifest/1"])
        ranges = ",".join(f"{offset}-{offset}" for offset in range(0, 2 * RANGE_COUNT, 2))
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", cluster.edges[0]["port"]), 10) as tcp_socket,
        ):
            client = cluster.tls_context.wrap_socket(tcp_socket, server_hostname="localhost")
            client.sendall(f"GET /data.bin HTTP/1.1\r\nHost: localhost\r\nRange: bytes={ranges}\r\n\r\n".encode())
            log_line("response:", client.recv(30))
        time.sleep(2)
        exited_origins = [origin for origin in cluster.origins if not cluster.list_pids(origin)]
        for origin in exited_origins:
            log_line(Path(origin["log"]).read_text()[-400:].strip())
    assert not exited_origins, f"{len(exited_origins)} origins exited after one request with {RANGE_COUNT} ranges"
