"""The manual's procedures, as functions over a `harness.Cluster`."""

import http.client
import os
import re
import shutil
import socket
import sys
import time
from pathlib import Path

from harness import require_condition

IS_CONTROL = "--control" in sys.argv


def get_release_binary(variable):
    require_condition(variable in os.environ, f"${variable} is not set")
    return Path(os.environ[variable]).resolve()


def run_checked(cluster, command, *arguments, **options):
    result = cluster.run_command(command, *arguments, **options)
    require_condition(result.returncode == 0, f"`{command}` exited with {result.returncode}: {result.output}")
    return result


def delete_origin_entry(path, origin):
    pattern = rf'\[\[origins\]\]\naddress = "[^"]*"\nname = "{origin["name"]}"\n'
    text, count = re.subn(pattern, "", Path(path).read_text())
    require_condition(count == 1, f"{path} has {count} entries for {origin['name']}, expected 1")
    Path(path).write_text(text)


def fetch_path(cluster, path, headers=None, edge=None, method="GET", timeout=20):
    """Returns the status, the lower-case header fields and the body of one request on a new connection."""
    port = (edge or cluster.edges[0])["port"]
    connection = http.client.HTTPConnection("localhost", port)
    try:
        connection.sock = cluster.tls_context.wrap_socket(
            socket.create_connection(("127.0.0.1", port), timeout), server_hostname="localhost"
        )
        connection.request(method, path, headers=headers or {})
        response = connection.getresponse()
        return response.status, {name.lower(): value for name, value in response.getheaders()}, response.read()
    finally:
        connection.close()


def fetch_when_available(cluster, path, headers=None, timeout=30, **options):
    """Like `fetch_path`, but retries status 503 and connection errors for `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            response = fetch_path(cluster, path, headers, **options)
        except (OSError, http.client.HTTPException) as error:
            response = (None, {}, repr(error).encode())
        if response[0] not in (None, 503) or time.monotonic() > deadline:
            return response
        time.sleep(0.2)


def start_origins(cluster):
    for origin in cluster.origins:
        cluster.start_node(origin)
    for origin in cluster.origins:
        cluster.wait_until_ready(origin)


def crash_and_start_origins(cluster):
    for origin in cluster.origins:
        cluster.kill_node(origin)
    start_origins(cluster)


def erase_origins(cluster):
    for origin in cluster.origins:
        cluster.kill_node(origin)
    for origin in cluster.origins:
        shutil.rmtree(origin["data_directory"])


def restore_site(cluster, backup_directory, *arguments):
    """Steps 1 to 3 of "Restore" in docs/backup.md."""
    erase_origins(cluster)
    result = run_checked(cluster, "restore", backup_directory, *arguments, config=cluster.origins[0]["config"])
    start_origins(cluster)
    return result


def apply_settings(cluster, text):
    path = cluster.directory / "settings.toml"
    path.write_text(text)
    return cluster.run_command("settings", path)


def install_binary(cluster, binary):
    temporary_path = cluster.program.with_name("splitkey.new")
    temporary_path.symlink_to(binary)
    temporary_path.replace(cluster.program)
