"""Creates credentials, and starts, signals and queries this machine's nodes."""

import contextlib
import http.client
import os
import select
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

from bucket import SECRET_ACCESS_KEY, SECRET_FILE_NAME, format_store_settings
from inventory import Inventory, Node


def create_credentials(inventory: Inventory, directory: Path) -> None:
    origins = [
        f"--origin={node.name}={node.machine.host}:{node.link_port}"
        for node in inventory.origins
    ]
    commands = [["splitkey", "init", str(directory), *origins]]
    commands += [
        [
            "splitkey",
            "enroll",
            f"--config={directory}/admin.toml",
            edge.name,
            f"--region={edge.region}",
            "--address=192.0.2.1",
            f"--link-address={edge.machine.host}:{edge.link_port}",
        ]
        for edge in inventory.edges + inventory.simulated_edges
    ]
    # Package managers connect to the first edge by its host name.
    names = f"DNS:localhost,DNS:{inventory.edges[0].machine.host}"
    request = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=localhost -addext subjectAltName={names} -addext basicConstraints=CA:FALSE"
    commands.append(
        [
            *request.split(),
            f"-keyout={directory}/site.key",
            f"-out={directory}/site.pem",
        ]
    )
    for command in commands:
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    (directory / SECRET_FILE_NAME).write_text(SECRET_ACCESS_KEY)


def format_config(inventory: Inventory, node: Node, credentials: Path) -> str:
    role = node.machine.role
    origins = ", ".join(
        f'{{ name = "{origin.name}", address = "{origin.machine.host}:{origin.link_port}" }}'
        for origin in inventory.origins
    )
    common = f"""
        origins = [{origins}]
        link_address = "0.0.0.0:{node.link_port}"
        metrics_address = "0.0.0.0:{node.metrics_port}"
        data_directory = "{node.name}"
        credentials.ca_certificate = "{credentials}/{node.name}/cluster-ca.pem"
        credentials.certificate = "{credentials}/{node.name}/{role}.pem"
        credentials.private_key = "{credentials}/{node.name}/{role}.key"
    """
    if role == "origin":
        store_settings = "\n".join(format_store_settings(inventory, credentials))
        return f"""{common}
        {store_settings}
        tls.certificates = [{{ certificate_chain = "{credentials}/site.pem", private_key = "{credentials}/site.key" }}]
        """
    # One client machine stands for thousands of clients.
    return f"""{common}
        region = "{node.region}"
        https_address = "0.0.0.0:{node.https_port}"
        public_addresses = ["{socket.gethostbyname(node.machine.host)}:{node.https_port}"]
        advertised_link_address = "{node.machine.host}:{node.link_port}"
        relay.max_connections_per_client = 0
    """


def find_pid(node: Node, data_directory: Path) -> int | None:
    # A power loss may leave the file empty.
    with contextlib.suppress(FileNotFoundError, ValueError):
        pid = int((data_directory / f"{node.name}.pid").read_text())
        if (
            str(data_directory / f"{node.name}.toml")
            in Path(f"/proc/{pid}/cmdline").read_text()
        ):
            return pid
    return None


def start_node(
    node: Node, config: str, data_directory: Path, log_directory: Path
) -> None:
    """Does nothing if the node is running."""
    if find_pid(node, data_directory):
        return
    config_file = data_directory / f"{node.name}.toml"
    config_file.write_text(config)
    with (log_directory / f"{node.name}.log").open("a") as log:
        process = subprocess.Popen(
            ["splitkey", node.machine.role, "--config", config_file],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
    (data_directory / f"{node.name}.pid").write_text(str(process.pid))


def kill_node(node: Node, data_directory: Path, erase_data: bool) -> None:
    if pid := find_pid(node, data_directory):
        # The command line is empty before the kernel has closed the process's sockets.
        with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid)) as pidfd:
            os.kill(pid, signal.SIGKILL)
            select.select([pidfd], [], [])
    if erase_data:
        shutil.rmtree(data_directory / node.name, ignore_errors=True)


def restart_node(node: Node, data_directory: Path) -> None:
    """Restarts the node in place, with the binary that is now on PATH."""
    start_time = time.time()
    command = ["splitkey", "restart", f"--config={data_directory}/{node.name}.toml"]
    reply = subprocess.run(
        command, check=True, stdout=subprocess.PIPE, text=True
    ).stdout
    (data_directory / f"{node.name}.pid").write_text(reply.split()[1])
    print(
        f"{node.name} at {start_time:.3f}, after {time.time() - start_time:.2f} s: {reply}",
        end="",
    )


def pause_node(node: Node, data_directory: Path, seconds: float) -> None:
    if pid := find_pid(node, data_directory):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(pid, signal.SIGCONT)


def slow_node(node: Node, data_directory: Path, seconds: float) -> None:
    """Stops the node for 90 ms of each 100."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        pause_node(node, data_directory, 0.09)
        time.sleep(0.01)


def wait_for_url(url: str, timeout_seconds: float, ca_certificate: Path) -> None:
    context = ssl.create_default_context(cafile=ca_certificate)
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            urllib.request.urlopen(url, timeout=3, context=context),
        ):
            return
        time.sleep(0.2)
    raise TimeoutError(f"{url} has not returned 200 within {timeout_seconds} s")


def is_selected(node: Node, target: str, victims: list[Node]) -> bool:
    """`target` is a node, a region, a role, `leader` or `victims`."""
    if target == "victims":
        return node in victims
    if target == "leader":
        return bool(fetch_metrics(node).get("consensus_is_leader"))
    return target in (node.name, node.region, node.machine.role)


def fetch_metrics(node: Node) -> dict[str, float]:
    """Omits the series of single edges. Returns no metrics if the node does not answer."""
    try:
        with urllib.request.urlopen(
            f"http://127.0.0.1:{node.metrics_port}/metrics", timeout=2
        ) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    samples = (
        line.rsplit(" ", 1)
        for line in lines
        if line.startswith("splitkey_") and 'edge="' not in line
    )
    return {name.removeprefix("splitkey_"): float(value) for name, value in samples}
