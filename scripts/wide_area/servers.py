"""Starts and stops one machine's servers, and publishes the repositories."""

import contextlib
import os
import select
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .jobs import JOBS
from .plan import NGINX_PORTS, Fleet, Plan, run_checked
from .topology import EDGE_MACHINES, PUBLISHER_MACHINE, Node, get_site

WAIT_TIMEOUT_SECONDS = 300


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"timed out waiting until {description}")
        time.sleep(0.1)


def fetch_metrics(node: Node) -> dict[str, float]:
    """Returns no metrics if the node does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        url = f"http://{node.address}:{node.metrics_port}/metrics"
        with opener.open(url, timeout=10) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    samples = (line.rsplit(" ", 1) for line in lines if line.startswith("splitkey_"))
    return {name.removeprefix("splitkey_"): float(value) for name, value in samples}


def fetch_all_metrics(nodes: list[Node]) -> list[dict[str, float]]:
    with ThreadPoolExecutor(len(nodes)) as executor:
        return list(executor.map(fetch_metrics, nodes))


def wait_until_ready(nodes: list[Node]) -> None:
    wait_until(
        f"{nodes[0].name} to {nodes[-1].name} are ready and lack no blob",
        lambda: all(
            metrics.get("ready") and not metrics.get("origin_missing_blobs")
            for metrics in fetch_all_metrics(nodes)
        ),
    )


def format_node_config(plan: Plan, fleet: Fleet, node: Node) -> str:
    credentials = plan.get_admin_config(fleet).parent / node.name
    site = get_site(node.machine)
    origins = ", ".join(
        f'{{ name = "{origin.name}", address = "{origin.address}:{origin.link_port}" }}'
        for origin in fleet.origins
    )
    lines = [
        f"origins = [{origins}]",
        f'link_address = "0.0.0.0:{node.link_port}"',
        f'metrics_address = "0.0.0.0:{node.metrics_port}"',
        'data_directory = "data"',
        f'credentials.ca_certificate = "{credentials}/cluster-ca.pem"',
        f'credentials.certificate = "{credentials}/{node.role}.pem"',
        f'credentials.private_key = "{credentials}/{node.role}.key"',
    ]
    if node.role == "origin":
        lines.append(
            f'tls.certificates = [{{ certificate_chain = "{plan.site_certificate}", '
            f'private_key = "{plan.site_key}" }}]'
        )
    else:
        lines += [
            f'region = "{site}"',
            f'https_address = "0.0.0.0:{node.https_port}"',
            f'public_addresses = ["{node.address}:{node.https_port}"]',
            f'advertised_link_address = "{node.address}:{node.link_port}"',
        ]
    lines += [line.replace("{site}", site) for line in fleet.settings[node.role]]
    return "\n".join(lines)


def format_nginx_config(plan: Plan, system: str, repositories: Path) -> str:
    """Both edges keep connections to their origin open, and stream a miss as it arrives."""
    origin_address = plan.addresses[plan.layout.nginx_origin_machine]
    if system == "nginx-alone":
        # X-Accel-Expires is in the past, so an edge that obeys it revalidates each request.
        http, server = "", f"root {repositories}; add_header X-Accel-Expires @1;"
    else:
        http = f"""
            proxy_cache_path cache keys_zone=cache:10m inactive=1d use_temp_path=off;
            upstream origin {{
                server {origin_address}:{NGINX_PORTS["nginx-alone"]};
                keepalive 16;
                keepalive_timeout 1h;
            }}"""
        validity = {
            "nginx-edge": "proxy_ignore_headers X-Accel-Expires; proxy_cache_valid 200 1d;",
            "nginx-revalidating": "proxy_cache_revalidate on;",
        }[system]
        server = f"""location / {{
            proxy_pass https://origin;
            proxy_http_version 1.1;
            proxy_set_header Connection "";
            proxy_ssl_protocols TLSv1.3;
            proxy_cache cache;
            {validity}
        }}"""
    temporary_paths = "".join(
        f"{module}_temp_path temp;"
        for module in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    return f"""
        daemon off; user root; worker_processes 1; pid nginx.pid;
        events {{}}
        http {{
            access_log off; sendfile on; keepalive_timeout 1h;
            types {{ text/html html; }}
            default_type application/octet-stream;
            {temporary_paths} {http}
            server {{
                listen {NGINX_PORTS[system]} ssl;
                ssl_protocols TLSv1.2 TLSv1.3;
                ssl_certificate {plan.site_certificate};
                ssl_certificate_key {plan.site_key};
                {server}
            }}
        }}"""


def stop_server(directory: Path) -> None:
    """Kills the server's process group, and deletes its data."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        pid = int((directory / "pid").read_text())
        if Path(f"/proc/{pid}/cwd").readlink() == directory:
            descriptor = os.pidfd_open(pid)
            os.killpg(pid, signal.SIGKILL)
            select.select([descriptor], [], [])
            os.close(descriptor)
    shutil.rmtree(directory, ignore_errors=True)


def stop_servers(data_directory: Path) -> None:
    for pid_file in list(data_directory.glob("*/pid")):
        stop_server(pid_file.parent)


class Machine:
    def __init__(
        self, plan: Plan, name: str, data_directory: Path, output_directory: Path
    ) -> None:
        self.plan, self.name = plan, name
        self.data_directory, self.output_directory = data_directory, output_directory
        self.repositories = data_directory / "repositories"
        for directory in data_directory, output_directory:
            directory.mkdir(parents=True, exist_ok=True)

    def write_repositories(self) -> None:
        for name in self.plan.job_names:
            if not (root := self.repositories / name).exists():
                root.mkdir(parents=True)
                packages = JOBS[name].list_packages(Path(self.plan.package_directory))
                JOBS[name].write_repository(root, packages)

    def restart_server(self, name: str, config: str, command: list[str]) -> None:
        """Runs `command` in an empty directory, with `config` in the file `config`."""
        directory = self.data_directory / name
        stop_server(directory)
        directory.mkdir()
        (directory / "config").write_text(config)
        with (self.output_directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                command,
                cwd=directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (directory / "pid").write_text(str(process.pid))

    def restart_nodes(self, fleet: Fleet, nodes: list[Node]) -> None:
        for node in nodes:
            if node.machine == self.name:
                self.restart_server(
                    f"{fleet.name}-{node.name}",
                    format_node_config(self.plan, fleet, node),
                    [str(fleet.binary), node.role, "--config=config"],
                )

    def restart_nginx(self, system: str) -> None:
        self.restart_server(
            system,
            format_nginx_config(self.plan, system, self.repositories),
            ["nginx", "-p", ".", "-e", "stderr", "-c", "config"],
        )

    def start_origins(self) -> None:
        nginx_origin_machine = self.plan.layout.nginx_origin_machine
        for fleet in self.plan.fleets:
            self.restart_nodes(fleet, fleet.origins)
        if self.name in ("client", PUBLISHER_MACHINE, nginx_origin_machine):
            self.write_repositories()
        if self.name == nginx_origin_machine:
            self.restart_nginx("nginx-alone")
        if self.name == PUBLISHER_MACHINE:
            with ThreadPoolExecutor() as executor:
                list(executor.map(self.publish_repositories, self.plan.fleets))

    def publish_repositories(self, fleet: Fleet) -> None:
        wait_until("the origins listen", lambda: all(fetch_all_metrics(fleet.origins)))
        config = f"--config={self.plan.get_admin_config(fleet)}"
        run_checked([str(fleet.binary), "bootstrap", "--first", config])
        wait_until_ready(fleet.origins)
        run_checked(
            [str(fleet.binary), "publish", config, str(self.repositories)],
            env=os.environ | {"XDG_CACHE_HOME": str(self.data_directory)},
        )
        # Lets the last origin apply the publish, so that it reports the blobs that it lacks.
        time.sleep(2)
        wait_until_ready(fleet.origins)

    def restart_edges(self) -> None:
        for fleet in self.plan.fleets:
            self.restart_nodes(fleet, fleet.edges)
        if self.name == EDGE_MACHINES[0]:
            for system in set(self.plan.nginx_systems) - {"nginx-alone"}:
                self.restart_nginx(system)
