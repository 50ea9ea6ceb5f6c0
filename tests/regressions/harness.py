"""Cluster whose nodes can restart in place, with load generators and a delay proxy."""

import asyncio
import collections
import contextlib
import json
import os
import random
import re
import resource
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

BINARY = Path(os.environ.get("SPLITKEY", "target/release/splitkey")).resolve()
PORT_COUNT = 200
KIB, MIB = 1 << 10, 1 << 20
reservation_sockets = []
os.umask(0o022)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))


def report_result(has_passed, message):
    print(("PASS: " if has_passed else "FAIL: ") + message, flush=True)
    sys.exit(0 if has_passed else 1)


def require_condition(condition, message):
    """Ends the script without a verdict if a precondition of its scenario is false."""
    if not condition:
        print(f"precondition failed: {message}", flush=True)
        sys.exit(2)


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


def log_line(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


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
        for setting in ("tagging.memory_cache_size=256MiB", *origin_settings):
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


class Connection:
    @classmethod
    async def open(cls, cluster, edge, source_address="127.0.0.1", receive_buffer_size=None, tls_context=None):
        connection, client_socket = cls(), socket.socket()
        try:
            if receive_buffer_size:
                client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_size)
            client_socket.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
            client_socket.setblocking(False)
            client_socket.bind((source_address, 0))
            await asyncio.get_running_loop().sock_connect(client_socket, ("127.0.0.1", edge["port"]))
        except BaseException:
            client_socket.close()
            raise
        connection.reader, connection.writer = await asyncio.open_connection(
            sock=client_socket, ssl=tls_context or cluster.tls_context, server_hostname="localhost"
        )
        return connection

    def send_request(self, path, headers="", method="GET", host="localhost"):
        self.writer.write(f"{method} {path} HTTP/1.1\r\nHost: {host}\r\n{headers}\r\n".encode("latin-1"))

    async def read_head(self):
        lines = (await self.reader.readuntil(b"\r\n\r\n")).decode("latin-1").split("\r\n")[:-2]
        return int(lines[0].split()[1]), {
            name.lower(): value.strip() for name, value in (line.split(":", 1) for line in lines[1:])
        }

    async def read_response(self):
        status, headers = await self.read_head()
        return status, headers, await self.reader.readexactly(0 if status == 304 else int(headers["content-length"]))

    async def get_response(self, path, headers="", **options):
        self.send_request(path, headers, **options)
        return await self.read_response()

    def close(self):
        self.writer.transport.abort()


CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError)


def classify_response(response, content, byte_range=None):
    """Returns "ok", the unexpected status, or a label starting with WRONG."""
    status, headers, body = response
    if status not in (200, 206):
        return f"status {status} {body[:60]!r}"
    if body != (content[byte_range[0] : byte_range[1] + 1] if byte_range else content):
        return "WRONG body"
    if status != (206 if byte_range else 200) or (
        byte_range and headers.get("content-range") != f"bytes {byte_range[0]}-{byte_range[1]}/{len(content)}"
    ):
        return "WRONG range"
    if not {"last-modified", "date", "cache-control", "content-type", "etag"} <= headers.keys():
        return "WRONG headers"
    return "ok"


async def fetch_paths(cluster, edge, files, paths, connection_count=8, depth=8, timeout=30, source_address="127.0.0.1"):
    """Requests each of `paths` once, in pipelines of `depth`, and counts the outcomes."""
    outcomes, queue = collections.Counter(), collections.deque(paths)

    async def run_worker():
        connection = None
        while queue:
            batch = [queue.popleft() for _ in range(min(depth, len(queue)))]
            try:
                connection = connection or await asyncio.wait_for(
                    Connection.open(cluster, edge, source_address), timeout
                )
                for path in batch:
                    connection.send_request(path)
                for path in batch:
                    outcomes[
                        classify_response(await asyncio.wait_for(connection.read_response(), timeout), files[path])
                    ] += 1
            except CONNECTION_ERRORS as error:
                outcomes[type(error).__name__] += 1
                connection = connection and connection.close()
        connection and connection.close()

    await asyncio.gather(*(run_worker() for _ in range(connection_count)))
    return dict(outcomes)


class BackgroundLoad:
    """Requests random paths and ranges of `files` on a thread until `stop_load`."""

    def __init__(self, cluster, edges, files, connection_count=8, interval=0.0, range_fraction=0.3, timeout=20):
        self.outcomes, self.is_running, self.max_latency = collections.Counter(), True, 0
        paths = list(files)

        async def run_worker():
            connection = None
            while self.is_running:
                path, byte_range, headers, stage, start_time = (
                    random.choice(paths),
                    None,
                    "",
                    "reused",
                    time.monotonic(),
                )
                content = files[path]
                if len(content) > 1 and random.random() < range_fraction:
                    start = random.randrange(len(content))
                    byte_range = (
                        start,
                        min(len(content) - 1, start + random.choice([0, 100, 65535, 65536, 200_000, 300_000, 3 * MIB])),
                    )
                    headers = f"Range: bytes={byte_range[0]}-{byte_range[1]}\r\n"
                try:
                    if not connection:
                        stage = "handshake"
                        connection = await asyncio.wait_for(Connection.open(cluster, random.choice(edges)), timeout)
                        stage = "first request"
                    connection.send_request(path, headers)
                    status, response_headers = await asyncio.wait_for(connection.read_head(), timeout)
                    stage = "body"
                    body = await asyncio.wait_for(
                        connection.reader.readexactly(int(response_headers["content-length"])), timeout
                    )
                    self.outcomes[classify_response((status, response_headers, body), content, byte_range)] += 1
                    self.max_latency = max(self.max_latency, round(time.monotonic() - start_time, 2))
                    if response_headers.get("connection") == "close" or random.random() < 0.05:
                        connection = connection.close()
                except CONNECTION_ERRORS as error:
                    self.outcomes[f"{stage}: {type(error).__name__}"] += 1
                    connection = connection and connection.close()
                    await asyncio.sleep(0.05)
                await asyncio.sleep(interval)
            connection and connection.close()

        async def run_workers():
            await asyncio.gather(*(run_worker() for _ in range(connection_count)))

        self.thread = threading.Thread(target=lambda: asyncio.run(run_workers()), daemon=True)
        self.thread.start()

    def stop_load(self):
        self.is_running = False
        self.thread.join()
        return dict(self.outcomes), f"max_latency={self.max_latency}"


class SlowDownload:
    """Reads `path` at `bytes_per_second` on a thread and verifies it against `content`."""

    def __init__(self, cluster, edge, path, content, bytes_per_second=100_000):
        self.bytes_per_second, self.offset, self.outcome = bytes_per_second, 0, None
        client_socket = socket.socket()
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        client_socket.settimeout(90)
        client_socket.connect(("127.0.0.1", edge["port"]))
        self.socket = cluster.tls_context.wrap_socket(client_socket, server_hostname="localhost")
        self.socket.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        stream = self.socket.makefile("rb")
        self.status = int(stream.readline().split()[1])
        while stream.readline().strip():
            pass

        def read_body():
            try:
                while self.offset < len(content):
                    data = stream.read1(16 * KIB)
                    if not data or data != content[self.offset : self.offset + len(data)]:
                        self.outcome = "WRONG body" if data else f"cut at {self.offset}"
                        return
                    self.offset += len(data)
                    if self.bytes_per_second:
                        time.sleep(len(data) / self.bytes_per_second)
                self.outcome = "ok"
            except OSError as error:
                self.outcome = f"{type(error).__name__} at {self.offset}"
            finally:
                stream.close()
                self.socket.close()

        self.thread = threading.Thread(target=read_body, daemon=True)
        self.thread.start()

    def finish_download(self):
        self.bytes_per_second = 0
        self.thread.join()
        return self.outcome


def start_delay_proxy(listen_port, target_port, one_way_delay):
    """Forwards loopback `listen_port` to `target_port` on a thread, delaying each direction by `one_way_delay` seconds."""

    async def forward_stream(reader, writer):
        queue = asyncio.Queue(256)

        async def receive_data():
            with contextlib.suppress(OSError):
                while data := await reader.read(256 * KIB):
                    await queue.put((time.monotonic() + one_way_delay, data))
            await queue.put((time.monotonic() + one_way_delay, b""))

        task = asyncio.create_task(receive_data())
        with contextlib.suppress(OSError):
            while True:
                due_time, data = await queue.get()
                await asyncio.sleep(max(0, due_time - time.monotonic()))
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        task.cancel()
        writer.close()

    async def handle_connection(reader, writer):
        with contextlib.suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
            await asyncio.gather(forward_stream(reader, target_writer), forward_stream(target_reader, writer))
        writer.close()

    listener = socket.create_server(("127.0.0.1", listen_port))

    async def run_server():
        await (await asyncio.start_server(handle_connection, sock=listener)).serve_forever()

    threading.Thread(target=lambda: asyncio.run(run_server()), daemon=True).start()


def delay_origin_links(cluster, edges, first_port, one_way_delay):
    """Restarts `edges` so that they reach every origin through a delay proxy."""
    for index, origin in enumerate(cluster.origins):
        start_delay_proxy(first_port + index, int(origin["link_address"].rsplit(":", 1)[1]), one_way_delay)
        for edge in edges:
            cluster.edit_config(edge, re.escape(f'"{origin["link_address"]}"'), f'"127.0.0.1:{first_port + index}"')
    for edge in edges:
        cluster.edit_config(edge, r"\Z", "\n[control]\ndiscover_origins = false\n")
        cluster.kill_node(edge)
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
