"""The traffic of each scenario, and one client machine's part of it."""

import json
import math
import re
import socket
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from inventory import Inventory, Node
from latency import write_small_package_times
from outages import write_requests
from stalls import write_interruptions

PUBLISH_INTERVAL_SECONDS = 10
PACKAGES = "--mix package --rate {500}"
IMAGES = "--mix image --random-offsets --slow 1 --drain 0s"
SLOW_IMAGES = f"{IMAGES} --slow-rate 30kB --slow-spread 0.16"
LOOPBACK = "127.0.0.1"
SOURCE_PREFIXES_PER_MACHINE = 200

# Each scenario is a set of concurrent loads. A number in braces is divided among the machines.
SCENARIOS = {
    "packages": {"packages": f"{PACKAGES} --duration 30s"},
    # List each edge machine as a client too, so that content stays on loopback.
    "release-day": {
        "images": f"{IMAGES} --clients {{200000}} --ramp 60s --duration 360s --threads 8",
        "packages": f"{PACKAGES} --duration 360s --drain 5s",
    },
    "publish": {
        "images": f"{SLOW_IMAGES} --clients {{50000}} --ramp 10s --duration 140s",
        "arrivals": f"{SLOW_IMAGES} --rate {{500}} --duration 140s",
    },
    "edge-failure": {
        "victims": f"{IMAGES} --slow-rate 25kB --slow-spread 0 --clients {{10000}} --ramp 20s --duration 60s",
        "packages": f"{PACKAGES} --duration 60s",
    },
    # Run `republish` beside it, and again with another --seed for warm caches.
    "cold-tail": {
        "images": f"{IMAGES} --clients {{2000}} --ramp 5s --duration 40s",
        "packages": "--mix package --rate {300} --duration 40s",
    },
    # Cause faults meanwhile, and name their times to `events`. Run `warm` first.
    "outages": {
        "images": f"{IMAGES} --slow-spread 0 --clients {{2200}} --ramp 20s --duration 400s --retries 0",
        "packages": f"{PACKAGES} --duration 400s --drain 0s --retries 0",
    },
    # Give every command `--package-size 4KiB`.
    "requests": {
        "files": "--mix package=2,index=1 --conditional 0.5 --rate {300000} --new-connections 0.167 --threads 2 --duration 60s --drain 10s"
    },
}


@dataclass(frozen=True)
class Workload:
    """`scale` multiplies the numbers of clients and the rates."""

    scale: float
    image_size: str
    package_count: int
    package_size: str | None
    seed: int
    victim_count: int

    def get_corpus_arguments(self) -> list[str]:
        options = f"--packages {self.package_count} --indexes 100 --index-size 4KiB --image-size {self.image_size}"
        if self.package_size:
            options += f" --package-size {self.package_size}"
        return options.split()

    def publish_corpus(
        self,
        version: int,
        credentials: Path,
        data_directory: Path,
        output_directory: Path,
    ) -> None:
        tree = data_directory / "tree"
        subprocess.run(
            [
                "splitkey-load",
                "corpus",
                tree,
                f"--version={version}",
                *self.get_corpus_arguments(),
            ],
            check=True,
        )
        publish_version(tree, version, credentials, output_directory)

    def republish_updates(
        self, duration_seconds: int, credentials: Path, data_directory: Path
    ) -> None:
        """Publishes 20 new packages every 10 s, beside the corpus."""
        tree, start_time = data_directory / "updates", time.time()
        for offset in range(0, duration_seconds, PUBLISH_INTERVAL_SECONDS):
            time.sleep(max(0, start_time + offset - time.time()))
            options = f"--version={int(time.time()) % 10_000} --packages=20 --indexes=8 --images=0"
            subprocess.run(
                ["splitkey-load", "corpus", tree, *options.split()], check=True
            )
            options = f"--config={credentials}/admin.toml --prefix=/updates"
            subprocess.run(["splitkey", "publish", *options.split(), tree], check=True)

    def warm_edge(self, address: str, credentials: Path) -> None:
        """Downloads the whole corpus through one edge."""
        options = (
            f"--cacert={credentials}/site.pem --sequential --clients=64 --duration=10m"
        )
        options += f" --downloads={self.package_count + 101}"
        subprocess.run(
            [
                "splitkey-load",
                "run",
                address,
                *options.split(),
                *self.get_corpus_arguments(),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def run_scenario(
        self,
        scenario: str,
        inventory: Inventory,
        host: str,
        credentials: Path,
        data_directory: Path,
        output_directory: Path,
        load_options: list[str],
    ) -> None:
        """A client machine uses its own edges, or else those of its site."""
        clients = inventory.get_machines("client")
        index = [client.host for client in clients].index(host)
        site = clients[index].site
        own_edges = [edge for edge in inventory.edges if edge.machine.host == host]
        edges = own_edges or [
            edge for edge in inventory.edges if edge.machine.site == site
        ]
        client_count = (
            1 if own_edges else sum(client.site == site for client in clients)
        )
        site_share = self.scale / client_count
        addresses = [format_address(edge, host) for edge in edges]
        sources = [
            f"127.{index + 1}.{prefix}.1"
            for prefix in range(SOURCE_PREFIXES_PER_MACHINE)
        ]
        processes: dict[str, subprocess.Popen[bytes]] = {}
        for load, template in SCENARIOS[scenario].items():
            name = f"{scenario}.{load}.{index}"
            share = site_share * len(edges) / len(inventory.edges)
            if load == "victims":
                share = site_share if inventory.edges[0] in edges else 0
            if share == 0:
                continue
            history = data_directory / f"{name}.history"
            history.unlink(missing_ok=True)
            command = [
                "splitkey-load",
                "run",
                ",".join(addresses),
                f"--cacert={credentials}/site.pem",
                f"--seed={self.seed * 100_000 + index * 10 + len(processes)}",
                f"--report={output_directory}/{name}.report",
                f"--history={history}",
            ]
            command += divide_load(template, share) + self.get_corpus_arguments()
            command += [f"--first-address={addresses[0]}"] if load == "victims" else []
            command += [f"--source-addresses={','.join(sources)}"] if own_edges else []
            command += load_options
            processes[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        for process in processes.values():
            process.wait()
        for name in processes:
            if scenario == "outages":
                write_requests(
                    data_directory / f"{name}.history",
                    name.split(".")[1],
                    output_directory / f"{name}.requests",
                )
            # Its millions of rows would take minutes, and the reports have their histograms.
            if scenario != "requests":
                write_interruptions(
                    data_directory / f"{name}.history",
                    output_directory / f"{name}.stalls",
                )
                write_small_package_times(
                    data_directory / f"{name}.history",
                    output_directory / f"{name}.times",
                )
            command = [
                "splitkey-checker",
                "summarize",
                f"{data_directory}/{name}.history",
            ]
            command += [
                f"--victim-edge={format_address(edge, host)}"
                for edge in inventory.edges[: self.victim_count]
            ]
            with (output_directory / f"{name}.summary").open("w") as summary:
                subprocess.run(command, stdout=summary, check=True)


def publish_version(
    tree: Path, version: int, credentials: Path, output_directory: Path
) -> None:
    start_time = time.time()
    subprocess.run(
        ["splitkey", "publish", f"--config={credentials}/admin.toml", tree], check=True
    )
    publish = {
        "version": version,
        "start_time": int(start_time * 1e6),
        "confirmation_time": int(time.time() * 1e6),
    }
    with (output_directory / "publishes.jsonl").open("a") as file:
        print(json.dumps(publish), file=file)
    print(
        f"version {version} confirmed at {time.time():.1f}, after {time.time() - start_time:.1f} s"
    )


def format_address(edge: Node, client_host: str) -> str:
    host = LOOPBACK if edge.machine.host == client_host else edge.machine.host
    return f"{socket.gethostbyname(host)}:{edge.https_port}"


def divide_load(template: str, share: float) -> list[str]:
    """Rounds up, so that the machines' parts add up to at least the total."""
    return re.sub(
        r"\{(\d+)\}", lambda match: str(math.ceil(int(match[1]) * share)), template
    ).split()
