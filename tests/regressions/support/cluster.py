"""Cluster whose nodes are processes that can restart in place."""

import collections
import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from regressions.support.case import require_condition
from regressions.support.waiting import measure_wait_time

BINARY = Path(os.environ.get("SPLITKEY", "target/release/splitkey")).resolve()
PORT_COUNT = 200
KIB, MIB = 1 << 10, 1 << 20
reservation_sockets = []


def is_port_free(port):
    with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True
    return False


def reserve_base_port():
    """Returns the first of PORT_COUNT - 1 free ports. A listener on the next port excludes concurrent scripts until exit."""
    candidates = range(10_000, 30_000, PORT_COUNT)
    for base_port in random.SystemRandom().sample(candidates, len(candidates)):
        with contextlib.suppress(OSError):
            listener = socket.create_server(("127.0.0.1", base_port + PORT_COUNT - 1))
            if all(map(is_port_free, range(base_port, base_port + PORT_COUNT - 1))):
                reservation_sockets.append(listener)
                return base_port
            listener.close()
    require_condition(False, f"no {PORT_COUNT} consecutive ports are free in {candidates}")


def create_content(seed, size):
    return random.Random(str(seed)).randbytes(size)


def write_files(directory, files):
    for name, content in files.items():
        path = Path(directory) / name.lstrip("/")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def get_process_usage(pids):
    usage = collections.Counter(process_count=len(pids))
    for pid in pids:
        with contextlib.suppress(OSError, TypeError):
            status = Path(f"/proc/{pid}/status").read_text()
            usage["anonymous_mib"] += int(re.search(r"RssAnon:\s+(\d+)", status)[1]) // 1024
            usage["thread_count"] += int(re.search(r"Threads:\s+(\d+)", status)[1])
            usage["descriptor_count"] += len(os.listdir(f"/proc/{pid}/fd"))
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            usage["cpu_ticks"] += int(fields[11]) + int(fields[12])
    return dict(usage)


class Cluster:
    """Uses `splitkey dev` to write the state, then runs each node in its own process group, so that `restart` works."""

    def __init__(
        self,
        origin_count=1,
        edge_count=1,
        origin_settings=(),
        edge_settings=(),
        region_count=1,
        dev_arguments=(),
        binary=BINARY,
    ):
        base_port = reserve_base_port()
        self.directory = Path(tempfile.mkdtemp(prefix=f"splitkey-{base_port}-"))
        self.environment = {**os.environ, "XDG_CACHE_HOME": str(self.directory / "xdg")}
        self.program = self.directory / "splitkey"
        self.program.symlink_to(binary)
        self.children, self.origins, self.edges = [], [], []
        write_files(self.directory / "initial", {"hello.txt": b"hello\n"})
        self.command = [
            binary,
            "dev",
            str(self.directory / "initial"),
            "--state-dir",
            str(self.directory / "state"),
            "--base-port",
            str(base_port),
            "--origins",
            str(origin_count),
            "--edges",
            str(edge_count),
            "--regions",
            str(region_count),
            *dev_arguments,
        ]
        # Edges rotate, so that a case's requests reach every origin.
        for setting in ("tagging.memory_cache_size=256MiB", "concentrate_load=false", *origin_settings):
            self.command += ["--origin-set", setting]
        for setting in ("cache.memory_size=128MiB", *edge_settings):
            self.command += ["--edge-set", setting]

    def __enter__(self):
        try:
            with open(self.directory / "dev.log", "wb") as log:
                supervisor = subprocess.Popen(self.command, stdout=log, stderr=log, env=self.environment)
            try:
                description_path = self.directory / "state/cluster.json"
                while not description_path.exists():
                    assert supervisor.poll() is None, (self.directory / "dev.log").read_text()
                    time.sleep(0.05)
                time.sleep(0.1)
                description = json.loads(description_path.read_text())
            finally:
                supervisor.terminate()
                supervisor.wait()
            self.origins, self.edges, self.admin_config = (
                description["origins"],
                description["edges"],
                description["admin_config"],
            )
            self.ca_certificate = description["ca_certificate"]
            self.tls_context = ssl.create_default_context(cafile=self.ca_certificate)
            for node in self.origins + self.edges:
                node["role"] = "edge" if "https_address" in node else "origin"
                node["process_groups"] = []
                if node["role"] == "edge":
                    node["port"] = int(node["https_address"].rsplit(":", 1)[1])
                self.start_node(node)
            for node in self.origins + self.edges:
                self.wait_until_ready(node)
            return self
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        for node in self.origins + self.edges:
            self.kill_node(node)
        for child in self.children:
            child.kill()
            child.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_node(self, node, *arguments):
        with open(node["log"], "ab") as log:
            process = subprocess.Popen(
                [str(self.program), node["role"], "--config", node["config"], *arguments],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                env=self.environment,
                start_new_session=True,
            )
        self.children.append(process)
        node["process_groups"].append(process.pid)
        return process

    def list_pids(self, node):
        pids = []
        for name in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError, IndexError):
                fields = Path(f"/proc/{name}/stat").read_text().rsplit(")", 1)[1].split()
                if int(fields[3]) in node.get("process_groups", ()) and (fields[0] != "Z" or int(fields[17]) > 1):
                    pids.append(int(name))
        return sorted(pids)

    def kill_node(self, node):
        while pids := self.list_pids(node):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.02)
        node["process_groups"] = []

    def get_usage(self, node):
        return get_process_usage(self.list_pids(node))

    def get_endpoint(self, node, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(f"http://{node['metrics_address']}{path}", timeout=5).read().decode()

    def get_metrics(self, node, pattern=""):
        lines = [
            line.rsplit(" ", 1) for line in self.get_endpoint(node, "/metrics").splitlines() if line and line[0] != "#"
        ]
        return {
            name.removeprefix("splitkey_"): float(value)
            for name, value in lines
            if re.search(pattern, name) and float(value)
        }

    def sum_metrics(self, node, pattern):
        return sum(self.get_metrics(node, pattern).values())

    def wait_until_ready(self, node, timeout=60):
        start_time = time.monotonic()
        while True:
            try:
                self.get_endpoint(node, "/ready")
                return time.monotonic() - start_time
            except OSError:
                assert time.monotonic() - start_time < timeout, f"{node['name']} is not ready after {timeout} s"
                time.sleep(0.02)

    def run_command(self, command, *arguments, config=None, timeout=280):
        start_time = time.monotonic()
        result = subprocess.run(
            [self.program, *command.split(), "--config", config or self.admin_config, *map(str, arguments)],
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
            env=self.environment,
            check=False,
        )
        result.duration, result.output = (
            round(time.monotonic() - start_time, 2),
            (result.stdout + result.stderr).strip(),
        )
        return result

    def restart_node(self, node, timeout=280):
        return self.run_command("restart", config=node["config"], timeout=timeout)

    def publish_files(self, files, *arguments):
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            write_files(directory, files)
            result = self.run_command("publish", directory, *arguments)
        assert result.returncode == 0, result.output
        return result

    def edit_config(self, node, pattern, replacement):
        path = Path(node["config"])
        text, count = re.subn(pattern, replacement, path.read_text(), count=1)
        assert count == 1, f"pattern {pattern!r} is absent from {path}"
        path.write_text(text)


class DeployedCluster(Cluster):
    """Has the defaults of `splitkey init` for the settings that `Cluster` and `splitkey dev` override, except workers and cache sizes."""

    def __init__(self, origin_count=1, edge_count=1, origin_settings=(), edge_settings=(), **options):
        origin_defaults = ("concentrate_load=true", "admission.uplink_megabits_per_second=2500")
        # Each origin resolves these paths in the directory of its configuration file.
        log_defaults = (
            "access_log.path=access.log",
            "access_log.outcome_path=outcomes.log",
            "access_log.format=finished",
        )
        super().__init__(
            origin_count,
            edge_count,
            (*origin_defaults, *log_defaults, *origin_settings),
            ("relay.max_connections_per_client=1024", *edge_settings),
            **options,
        )


def signal_node(cluster, node, signal_number):
    for pid in cluster.list_pids(node):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def find_serving_origin(cluster):
    """Returns the origin with the most open client connections."""
    return max(cluster.origins, key=lambda origin: cluster.sum_metrics(origin, "origin_(open_)?connections$"))


def kill_successor(cluster, origin, replaced_pids):
    measure_wait_time(lambda: len(set(cluster.list_pids(origin)) - set(replaced_pids)) == 1, 60, interval=0.02)
    for pid in set(cluster.list_pids(origin)) - set(replaced_pids):
        os.kill(pid, signal.SIGKILL)
    measure_wait_time(lambda: cluster.list_pids(origin) == replaced_pids, 10, interval=0.02)


def start_command(cluster, command, *arguments, config=None):
    process = subprocess.Popen(
        [cluster.program, *command.split(), "--config", config or cluster.admin_config, *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=cluster.environment,
    )
    cluster.children.append(process)
    return process


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def get_spare_port(cluster, index):
    """Returns a port of the cluster's reserved range that no node uses."""
    return cluster.edges[0]["port"] + 100 + index


class LogPipe:
    """A FIFO that stands for a log file. After `stall_writes`, each write blocks, as on a disk that does not respond."""

    def __init__(self, path):
        os.mkfifo(path)
        self.path, self.descriptor, self.is_stalled = path, os.open(path, os.O_RDWR | os.O_NONBLOCK), False
        threading.Thread(target=self.discard_data, daemon=True).start()

    def discard_data(self):
        while True:
            time.sleep(0.01)
            with contextlib.suppress(BlockingIOError):
                self.is_stalled or os.read(self.descriptor, MIB)

    def stall_writes(self):
        self.is_stalled = True
        time.sleep(0.1)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(self.descriptor, b"\n")


def get_release_binary(variable):
    require_condition(variable in os.environ, f"${variable} is not set")
    return Path(os.environ[variable]).resolve()


def start_wrapped_node(cluster, node, wrapper):
    """Starts `node` as the last arguments of the command `wrapper`."""
    with open(node["log"], "ab") as log:
        process = subprocess.Popen(
            [*wrapper, str(cluster.program), node["role"], "--config", node["config"]],
            stdout=log,
            stderr=log,
            stdin=subprocess.DEVNULL,
            env=cluster.environment,
            start_new_session=True,
        )
    cluster.children.append(process)
    node["process_groups"].append(process.pid)
    return process
