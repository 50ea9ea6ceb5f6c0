"""Helpers shared by the publishing scripts."""

import contextlib
import http.client
import json
import os
import socket
import sys
import threading
import time
import urllib.parse
from pathlib import Path

sys.dont_write_bytecode = True
from harness import log_line, require_condition

IS_CONTROL = "--control" in sys.argv


def open_connection(cluster, timeout=30):
    return http.client.HTTPSConnection(
        "localhost", cluster.edges[0]["port"], context=cluster.tls_context, timeout=timeout
    )


def get_response(cluster, path, headers=None, timeout=30):
    """Returns the status, the header fields and the body of a GET of `path` through the first edge."""
    connection = open_connection(cluster, timeout)
    try:
        connection.request("GET", urllib.parse.quote(os.fsencode(path)), headers=headers or {})
        response = connection.getresponse()
        return response.status, {name.lower(): value for name, value in response.getheaders()}, response.read()
    finally:
        connection.close()


def get_status(cluster, path):
    return get_response(cluster, path)[0]


def run_logged(cluster, command, *arguments, **options):
    result = cluster.run_command(command, *arguments, **options)
    text = " ".join([command, *map(str, arguments)]).replace(str(cluster.directory) + "/", "")
    log_line(f"splitkey {text[:200]} -> exit {result.returncode}: {result.output[-600:]}")
    return result


def run_checked(cluster, command, *arguments, **options):
    result = run_logged(cluster, command, *arguments, **options)
    require_condition(result.returncode == 0, f"{command} exited with {result.returncode}")
    return result


def get_history(cluster):
    return json.loads(cluster.run_command("history", "--json").stdout)


def get_generation(cluster):
    return get_history(cluster)["generations"][-1]["generation"]


def enroll_publisher(cluster, name, *prefixes):
    """Returns the configuration file of a new publisher credential that is limited to `prefixes`."""
    output_directory = cluster.directory / f"credential-{name}"
    result = cluster.run_command(
        "enroll",
        name,
        "--role",
        "publisher",
        "--output",
        output_directory,
        *(f"--prefix={prefix}" for prefix in prefixes),
    )
    require_condition(result.returncode == 0, result.output)
    return str(output_directory / "admin.toml")


class ThrottledLinks:
    """Loopback TCP proxies from the administrator's machine to each origin, each limited to `bytes_per_second`.

    `config` is an admin.toml that uses them, and `byte_counts` has the bytes forwarded for each origin.
    """

    def __init__(self, cluster, bytes_per_second, config=None):
        config_path = Path(config or cluster.admin_config)
        self.bytes_per_second, self.lock = bytes_per_second, threading.Lock()
        self.byte_counts, self.next_send_times = [0] * len(cluster.origins), [0.0] * len(cluster.origins)
        text = config_path.read_text()
        for index, origin in enumerate(cluster.origins):
            listener = socket.create_server(("127.0.0.1", 0))
            require_condition(f'"{origin["link_address"]}"' in text, f"admin.toml lacks {origin['link_address']}")
            text = text.replace(f'"{origin["link_address"]}"', f'"127.0.0.1:{listener.getsockname()[1]}"')
            target_port = int(origin["link_address"].rsplit(":", 1)[1])
            threading.Thread(target=self.accept_connections, args=(listener, target_port, index), daemon=True).start()
        self.config = str(config_path.with_name("throttled-admin.toml"))
        Path(self.config).write_text(text)

    def accept_connections(self, listener, target_port, index):
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", target_port))
                for source, destination in ((client, server), (server, client)):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.forward_stream, args=(source, destination, index), daemon=True).start()
            except OSError:
                client.close()

    def forward_stream(self, source, destination, index):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                with self.lock:
                    self.byte_counts[index] += len(data)
                    send_time = (
                        max(self.next_send_times[index], time.monotonic() - 0.01) + len(data) / self.bytes_per_second
                    )
                    self.next_send_times[index] = send_time
                time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
