"""A mirror's daily traffic: the sessions of `splitkey-load bench-deployed`, on separate machines."""

import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from inventory import Inventory, Node
from scenarios import PUBLISH_INTERVAL_SECONDS, format_address, publish_version

Item = TypeVar("Item")

NGINX_PORT = 2800
NGINX_CONFIG = """
user root; pid nginx.pid; error_log nginx.log crit; worker_processes {worker_count};
worker_rlimit_nofile 20000;
events {{ worker_connections 20000; multi_accept on; }}
http {{
    access_log off; default_type application/octet-stream;
    sendfile on; tcp_nopush on; tcp_nodelay on;
    open_file_cache max=2000 inactive=600s; open_file_cache_valid 600s;
    keepalive_requests 100000000; ssl_buffer_size 128k; output_buffers 1 128k;
    server {{
        listen {port} ssl reuseport backlog=4096; root {tree};
        ssl_certificate {credentials}/site.pem; ssl_certificate_key {credentials}/site.key;
        ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
        ssl_ecdh_curve X25519:prime256v1;
        ssl_session_cache off; ssl_session_tickets off; ssl_conf_command NumTickets 0;
    }}
}}
"""


def run_concurrently(function: Callable[[Item], object], items: list[Item]) -> None:
    with ThreadPoolExecutor(max(1, len(items))) as executor:
        list(executor.map(function, items))


@dataclass(frozen=True)
class DailyTraffic:
    site_options: list[str]
    seed: int
    credentials: Path
    data_directory: Path
    output_directory: Path

    def write_site(self, tree: Path, version: int) -> None:
        command = ["splitkey-load", "site", str(tree), f"--version={version}"]
        subprocess.run(command + self.site_options, check=True)

    def publish_site(self, version: int) -> None:
        """Publishes the whole site as version 1, and only what changes in a later version."""
        tree = self.data_directory / ("site" if version == 1 else "site-update")
        self.write_site(tree, version)
        publish_version(tree, version, self.credentials, self.output_directory)

    def publish_updates(self, duration_seconds: int) -> None:
        start_time = time.time()
        for offset in range(5, duration_seconds, PUBLISH_INTERVAL_SECONDS):
            time.sleep(max(0, start_time + offset - time.time()))
            self.publish_site(int(time.time()) % 1_000_000 + 2)

    def start_nginx(self) -> None:
        """nginx serves version 1 of the site until it gets SIGTERM."""
        directory = self.data_directory / "nginx"
        self.write_site(directory / "site", 1)
        (directory / "nginx.conf").write_text(
            NGINX_CONFIG.format(
                worker_count=os.cpu_count(),
                port=NGINX_PORT,
                tree=directory / "site",
                credentials=self.credentials,
            )
        )
        options = ["-p", str(directory), "-e", "nginx.log", "-c", "nginx.conf"]
        subprocess.run(["nginx", *options], check=True)

    def send_sessions(
        self,
        phase: str,
        inventory: Inventory,
        host: str,
        edges: list[Node],
        request_rate: float | None,
        nginx_hosts: list[str],
        load_options: list[str],
    ) -> None:
        """Without `request_rate`, requests every file once through each of `edges`."""
        clients = [client.host for client in inventory.get_machines("client")]
        targets = [format_address(edge, host) for edge in edges]
        if nginx_hosts:
            targets = [f"{nginx_host}:{NGINX_PORT}" for nginx_host in nginx_hosts]
        options = [f"--cacert={self.credentials}/site.pem", *self.site_options]
        if request_rate:
            targets = [",".join(targets)]
            options += [f"--rate={request_rate / len(clients)}"]
            options += [f"--seed={self.seed * 100_000 + clients.index(host)}"]
        commands = [
            ["splitkey-load", "sessions", target, *options, *load_options]
            + [f"--report={self.output_directory}/{phase}.{host}.{index}.sessions"]
            for index, target in enumerate(targets)
        ]
        run_concurrently(subprocess.check_call, commands)
