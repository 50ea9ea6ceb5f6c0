"""Helpers for the scripts of this directory: site settings, a truncating TCP proxy and `splitkey proxy`."""

import contextlib
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness import BINARY, KIB, require_condition

IS_CONTROL = "--control" in sys.argv


def apply_settings(cluster, text):
    path = cluster.directory / "settings.toml"
    path.write_text(text)
    result = cluster.run_command("settings", path)
    require_condition(result.returncode == 0, result.output)


def run_program(*arguments, timeout=90, **options):
    result = subprocess.run(
        list(map(str, arguments)),
        capture_output=True,
        stdin=subprocess.DEVNULL,
        timeout=timeout,
        **options,
        check=False,
    )
    result.output = (result.stdout[-4000:] + result.stderr).decode(errors="replace").strip()
    return result


class TruncatingProxy:
    """Forwards TCP to `target_port`. While `cut_count` is positive, it closes a connection that has returned `byte_limit` bytes."""

    def __init__(self, target_port):
        self.target_port, self.byte_limit, self.cut_count, self.before_cut = target_port, 0, 0, None
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def schedule_cuts(self, byte_limit, cut_count=1, before_cut=None):
        """`before_cut` runs after the last forwarded byte and before the connection closes."""
        self.byte_limit, self.cut_count, self.before_cut = byte_limit, cut_count, before_cut

    def accept_connections(self):
        while True:
            threading.Thread(target=self.forward_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def forward_connection(self, client):
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as server:

            def forward_requests():
                with contextlib.suppress(OSError):
                    while data := client.recv(64 * KIB):
                        server.sendall(data)
                    server.shutdown(socket.SHUT_WR)

            threading.Thread(target=forward_requests, daemon=True).start()
            byte_count = 0
            try:
                while data := server.recv(64 * KIB):
                    if self.cut_count > 0 and byte_count <= self.byte_limit < byte_count + len(data):
                        self.cut_count -= 1
                        client.sendall(data[: self.byte_limit - byte_count])
                        self.before_cut and self.before_cut()
                        break
                    client.sendall(data)
                    byte_count += len(data)
            finally:
                for connection in (client, server):
                    with contextlib.suppress(OSError):
                        connection.shutdown(socket.SHUT_RDWR)


def start_splitkey_proxy(cluster, *arguments):
    """Returns the port of a new `splitkey proxy`, which ends with `cluster`."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with open(cluster.directory / "proxy.log", "ab") as log:
        command = [BINARY, "proxy", "--listen", f"127.0.0.1:{port}", "--cacert", cluster.ca_certificate, *arguments]
        cluster.children.append(subprocess.Popen(command, stdout=log, stderr=log))
    for _ in range(200):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return port
        time.sleep(0.05)
    require_condition(False, "splitkey proxy did not start")
