"""One machine's part of a fault schedule, and of the checks around it. See docs/verification.md."""

import contextlib
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import nodes
import probes
from inventory import Inventory, Node
from recording import record_history
from schedules import (
    EXTERNAL_ACTIONS,
    FILE_SET_COUNT,
    LOAD_SECONDS,
    RECORD_SECONDS,
    SCHEDULES,
    Step,
)

PHASES = ("plan", "start", "bootstrap", "run", "back-up", "restore", "compare")
# Small caches and a short retention keep disks, eviction and garbage collection busy.
SETTINGS = {
    "origin": """
        tagging.memory_cache_size = "128 MiB"
        tagging.outage_reserve = "10s"
        publishing.minimum_retention = "30s"
        publishing.audit_interval = "10s"
    """,
    "edge": """
        cache.memory_size = "64 MiB"
        cache.disk_size = "1 GiB"
    """,
}
CORPUS_OPTIONS = ["--packages=60", "--indexes=8", "--image-size=40MB"]
LOAD_OPTIONS = f"--rate=60 --zipf=0.5 --mix=package=70,index=30,image=1 --retries=12 --duration={LOAD_SECONDS}s --drain=25s --timeline"
PUBLISH_INTERVAL_SECONDS = 10
# Pushed blobs, single segments and several segments.
FILE_SET_SIZES = [100_000] * 20 + [1_500_000] * 4 + [9_000_000]


def write_random_files(directory: Path, sizes: list[int]) -> None:
    directory.mkdir(parents=True)
    for index, size in enumerate(sizes):
        (directory / str(index)).write_bytes(os.urandom(size))


def draw_small_sizes(count: int) -> list[int]:
    return [random.randrange(1, 20_000) for _ in range(count)]


def fill_disk(directory: Path, duration_seconds: int) -> None:
    if directory.stat().st_dev == Path("/").stat().st_dev:
        raise RuntimeError(f"{directory} is on the root file system; expected its own")
    with tempfile.TemporaryFile(dir=directory) as file:
        for length in (1 << 28, 1 << 20, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    size = os.fstat(file.fileno()).st_size
                    os.posix_fallocate(file.fileno(), size, length)
        print(f"{shutil.disk_usage(directory).free} bytes are free")
        time.sleep(duration_seconds)


@dataclass
class Verification:
    inventory: Inventory
    host: str
    schedule: str
    has_origin_regions: bool
    new_binary: Path | None
    credentials: Path
    data_directory: Path
    output_directory: Path

    def __post_init__(self) -> None:
        self.steps = SCHEDULES[self.schedule](self.inventory)
        machines = self.inventory.machines
        self.roles = {machine.role for machine in machines if machine.host == self.host}
        self.own_nodes = self.select_own_nodes("all")
        self.has_revocation = any(step.action == "revoke" for step in self.steps)
        self.serving_edges = self.inventory.edges[: -1 if self.has_revocation else None]
        # Its files are uploaded once, so no later publish can hide the loss of one.
        self.archive_directory = self.data_directory / "archive"

    def run_phase(self, phase: str) -> bool:
        """Returns whether this machine saw no violation."""
        is_first_origin = self.inventory.origins[0] in self.own_nodes
        match phase:
            case "plan":
                for step in self.steps:
                    if step.action in EXTERNAL_ACTIONS:
                        hosts = (
                            node.machine.host for node in self.select_nodes(step.target)
                        )
                        print(
                            step.start_seconds,
                            step.action,
                            step.duration_seconds,
                            *hosts,
                        )
            case "start":
                self.start_nodes(self.own_nodes)
            case "bootstrap" if "recorder" in self.roles:
                self.run_admin_command("bootstrap", "--first")
                if "publisher" in self.roles:
                    self.publish_archive()
                    self.publish_version(1)
            case "run":
                return self.run_schedule()
            case "back-up" if is_first_origin:
                self.run_admin_command("backup", self.data_directory / "backup")
            case "restore":
                origins = self.select_own_nodes("origin")
                for node in origins:
                    nodes.kill_node(node, self.data_directory, erase_data=True)
                if is_first_origin:
                    config = f"--config={self.data_directory}/{origins[0].name}.toml"
                    backup = self.data_directory / "backup"
                    subprocess.run(
                        ["splitkey", "restore", "--replace-site", config, backup],
                        check=True,
                    )
            case "compare" if "recorder" in self.roles:
                self.compare_content()
        return True

    def select_nodes(self, target: str) -> list[Node]:
        name, _, indexes = target.partition("@")
        all_nodes = self.inventory.origins + self.inventory.edges
        sites = list(dict.fromkeys(node.machine.site for node in all_nodes))
        if indexes:
            sites = [sites[int(index)] for index in indexes.split(",")]
        return [
            node
            for node in all_nodes
            if node.machine.site in sites
            and name in ("all", node.name, node.machine.role)
        ]

    def select_own_nodes(self, target: str) -> list[Node]:
        if target == "leader":
            return [
                node for node in self.own_nodes if nodes.is_selected(node, target, [])
            ]
        return [
            node for node in self.select_nodes(target) if node.machine.host == self.host
        ]

    def run_admin_command(self, *arguments: str | Path) -> None:
        config = f"--config={self.credentials}/admin.toml"
        subprocess.run(["splitkey", *arguments, config], check=True)

    def start_nodes(self, selected_nodes: list[Node]) -> None:
        for node in selected_nodes:
            config = nodes.format_config(self.inventory, node, self.credentials)
            config += SETTINGS[node.machine.role]
            if node.machine.role == "origin":
                config += 'tagging.min_takeover_size = "32 MiB"\n'
            if self.has_origin_regions and node.machine.role == "origin":
                config += f'region = "{node.machine.site}"'
            nodes.start_node(node, config, self.data_directory, self.output_directory)

    def run_schedule(self) -> bool:
        """After a power loss, it continues with the steps that are still ahead."""
        start_file = self.output_directory / "start-time"
        if not start_file.exists():
            start_file.write_text(str(time.time()))
        start_time = float(start_file.read_text())
        self.start_nodes(self.own_nodes)
        with ThreadPoolExecutor(4) as pool:
            tasks = [pool.submit(self.run_steps, start_time)]
            if "recorder" in self.roles:
                tasks.append(pool.submit(self.record_history))
            if "publisher" in self.roles:
                tasks.append(pool.submit(self.run_corpus_load, start_time))
        return all(task.result() for task in tasks)

    def run_steps(self, start_time: float) -> bool:
        boot_seconds = time.time() - start_time
        # It outlasts a power loss.
        failure_file = self.output_directory / "has-failed-step"
        for step in (step for step in self.steps if step.start_seconds > boot_seconds):
            time.sleep(max(0, start_time + step.start_seconds - time.time()))
            try:
                self.run_step(step)
            except Exception as error:  # noqa: BLE001
                print(f"FAILED {step}: {error!r}")
                failure_file.touch()
        return not failure_file.exists()

    def run_step(self, step: Step) -> None:
        data_directory, selected_nodes = (
            self.data_directory,
            self.select_own_nodes(step.target),
        )
        for node in self.own_nodes:
            if not nodes.find_pid(node, data_directory):
                raise RuntimeError(f"{node.name} has exited by itself")
        if step.action == "download":
            if "publisher" in self.roles:
                prefix = f"sets/{step.file_set_index}"
                hashes = probes.hash_tree(self.archive_directory / prefix)
                hashes = {f"/{prefix}{path}": digest for path, digest in hashes.items()}
                print(step)
                probes.check_downloads(
                    self.select_nodes(step.target), hashes, self.credentials
                )
            return
        if step.action in EXTERNAL_ACTIONS or not (
            selected_nodes or step.target in self.roles
        ):
            return
        print(step)
        match step.action:
            case "kill" | "erase":
                for node in selected_nodes:
                    nodes.kill_node(node, data_directory, step.action == "erase")
                time.sleep(step.duration_seconds)
                self.start_nodes(selected_nodes)
                # find_pid reads the command line, which is empty until exec has finished.
                time.sleep(1)
            case "pause":
                for node in selected_nodes:
                    nodes.pause_node(node, data_directory, step.duration_seconds)
            case "fill-disk":
                fill_disk(data_directory, step.duration_seconds)
            case "back-up":
                self.run_phase("back-up")
            case "revoke":
                probes.check_revocation(self.inventory, self.credentials)
            case "restart" | "upgrade":
                if step.action == "upgrade":
                    self.install_new_binary()
                for node in selected_nodes:
                    nodes.restart_node(node, data_directory)

    def install_new_binary(self) -> None:
        installed_path = shutil.which("splitkey")
        if not (self.new_binary and installed_path):
            raise RuntimeError("an upgrade needs --new-binary, and splitkey on PATH")
        os.replace(
            shutil.copy(self.new_binary, f"{installed_path}.new"), installed_path
        )

    def record_history(self) -> bool:
        return record_history(
            self.inventory,
            self.credentials,
            self.data_directory,
            self.output_directory,
            RECORD_SECONDS,
            self.serving_edges,
            is_shared_site="publisher" in self.roles,
            has_previous_release=self.new_binary is not None,
        )

    def publish_archive(self) -> None:
        write_random_files(self.archive_directory / "batches/0", draw_small_sizes(2000))
        for index in range(FILE_SET_COUNT):
            write_random_files(self.archive_directory / f"sets/{index}", FILE_SET_SIZES)
        self.run_admin_command("publish", self.archive_directory)

    def publish_version(self, version: int) -> None:
        """Replaces every file of the corpus, and adds a batch to the archive."""
        tree, batch = self.data_directory / "tree", f"batches/{version}"
        command = ["splitkey-load", "corpus", str(tree), f"--version={version}"]
        subprocess.run(command + CORPUS_OPTIONS, check=True, stdout=subprocess.DEVNULL)
        write_random_files(tree / batch, draw_small_sizes(100))
        start_time = time.time()
        while True:
            try:
                self.run_admin_command("publish", tree)
                break
            except subprocess.CalledProcessError:
                if time.time() > start_time + RECORD_SECONDS:
                    raise
                time.sleep(0.5)
        publish = {
            "version": version,
            "start_time": int(start_time * 1e6),
            "confirmation_time": int(time.time() * 1e6),
        }
        with (self.output_directory / "publishes.jsonl").open("a") as file:
            print(json.dumps(publish), file=file)
        (tree / batch).rename(self.archive_directory / batch)

    def run_corpus_load(self, start_time: float) -> bool:
        """Downloads the corpus while new versions keep it cold, and checks that history."""
        output, history = self.output_directory, self.data_directory / "load.history"
        edges = (
            f"{edge.machine.host}:{edge.https_port}" for edge in self.serving_edges
        )
        command = ["splitkey-load", "run", ",".join(edges), f"--history={history}"]
        command += [f"--cacert={self.credentials}/site.pem", *LOAD_OPTIONS.split()]
        with (
            (output / "load.txt").open("w") as report,
            subprocess.Popen(command + CORPUS_OPTIONS, stdout=report),
        ):
            version = 1
            while (
                time.time() < start_time + LOAD_SECONDS - 2 * PUBLISH_INTERVAL_SECONDS
            ):
                time.sleep(PUBLISH_INTERVAL_SECONDS)
                version += 1
                self.publish_version(version)
        with (output / "load.summary").open("w") as summary:
            subprocess.run(
                ["splitkey-checker", "summarize", history], stdout=summary, check=True
            )
        command = ["splitkey-checker", "merge", f"--publishes={output}/publishes.jsonl"]
        return subprocess.run([*command, summary.name], check=False).returncode == 0

    def compare_content(self) -> None:
        """Compares an export with the previous one, with the sources and with what edges serve."""
        with tempfile.TemporaryDirectory(dir=self.data_directory) as directory:
            self.run_admin_command("export", "--timeout=60s", directory)
            hashes = probes.hash_tree(Path(directory))
        export_file = self.output_directory / "export.json"
        if export_file.exists() and json.loads(export_file.read_text()) != hashes:
            raise RuntimeError(f"the export differs from {export_file}")
        export_file.write_text(json.dumps(hashes))
        if "publisher" in self.roles:
            expected_hashes = probes.hash_tree(self.archive_directory)
            expected_hashes |= probes.hash_tree(self.data_directory / "tree")
            if differences := expected_hashes.items() - hashes.items():
                raise RuntimeError(
                    f"the export lacks {len(differences)} files, such as {min(differences)}"
                )
            probes.check_downloads(
                self.serving_edges, expected_hashes, self.credentials
            )
        for edge in self.inventory.edges:
            is_expected = edge in self.serving_edges
            if probes.serves_new_client(edge, self.credentials) != is_expected:
                raise RuntimeError(
                    f"{edge.name} serves: {not is_expected}; expected {is_expected}"
                )
