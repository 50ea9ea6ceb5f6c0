"""Shared functions of the storage scripts."""

import asyncio
import contextlib
import fcntl
import os
import re
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path

import blake3
import h2.connection
import h2.events

from harness import CONNECTION_ERRORS, KIB, MIB, Connection, SlowDownload, require_condition

IS_CONTROL = "--control" in sys.argv


def get_option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def get_blob_path(origin, content):
    digest = blake3.blake3(content).hexdigest()
    return Path(origin["data_directory"]) / "blobs" / digest[:2] / f"{digest}-{len(content)}"


def wait_until(condition, timeout, interval=0.02):
    """Returns the seconds until `condition` was true, or None after `timeout` seconds."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout:
            return None
        time.sleep(interval)
    return time.monotonic() - start_time


def fetch_responses(cluster, paths, edge=None, timeout=30):
    """Returns (status, body) for each of `paths`, each on its own connection. A connection error gives (its name, b"")."""

    async def fetch_response(path, semaphore):
        async with semaphore:
            connection = None
            try:
                connection = await asyncio.wait_for(Connection.open(cluster, edge or cluster.edges[0]), timeout)
                status, _, body = await asyncio.wait_for(connection.get_response(path), timeout)
                return status, body
            except CONNECTION_ERRORS as error:
                return type(error).__name__, b""
            finally:
                connection and connection.close()

    async def fetch_all():
        semaphore = asyncio.Semaphore(64)
        return await asyncio.gather(*(fetch_response(path, semaphore) for path in paths))

    return asyncio.run(fetch_all())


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


def enter_namespaces(*flags):
    """Runs this script again under `unshare` with `flags`."""
    if os.environ.get("SPLITKEY_IN_NAMESPACE") != "1":
        os.execvpe(
            "unshare", ["unshare", *flags, sys.executable, *sys.argv], {**os.environ, "SPLITKEY_IN_NAMESPACE": "1"}
        )
    if "-n" in flags:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def start_passthrough_download(cluster, path, content):
    """Starts a slow download by a client without a CBC suite, which keeps a replaced origin process running."""
    split_context, cluster.tls_context = cluster.tls_context, ssl.create_default_context(cafile=cluster.ca_certificate)
    cluster.tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
    try:
        return SlowDownload(cluster, cluster.edges[0], path, content)
    finally:
        cluster.tls_context = split_context


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


class LoopDisk:
    """A file system on a loop device, mounted over a stopped origin's data directory. Needs `enter_namespaces("-m")`."""

    def __init__(self, origin, size, file_system="ext4", mkfs_options=()):
        self.path = Path(origin["data_directory"])
        self.image, saved_path = self.path.with_suffix(".img"), self.path.with_suffix(".saved")
        with open(self.image, "wb") as image:
            image.truncate(size)
        default_options = ("-m", "0", "-b", "4096") if file_system == "ext4" else ()
        subprocess.run(
            [f"mkfs.{file_system}", "-q", *default_options, *mkfs_options, self.image],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.path.rename(saved_path)
        self.path.mkdir()
        self.mount_disk()
        shutil.copytree(saved_path, self.path, dirs_exist_ok=True)
        shutil.rmtree(saved_path)
        subprocess.run(["sync", "-f", self.path], check=True)

    def mount_disk(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def unmount_disk(self):
        require_condition(
            wait_until(
                lambda: subprocess.run(["umount", self.path], capture_output=True, check=False).returncode == 0, 10
            )
            is not None,
            "umount succeeds",
        )

    def drop_unsynced_writes(self):
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, 0x8004587D, (2).to_bytes(4, "little"))  # FS_IOC_SHUTDOWN, NOLOGFLUSH
        os.close(descriptor)

    def corrupt_inode(self, path):
        """Flips one bit in the ext4 inode of `path`, so that its checksum fails. The origin must be stopped."""
        self.unmount_disk()
        output = subprocess.run(
            ["debugfs", "-R", f"imap /{path.relative_to(self.path)}", self.image],
            capture_output=True,
            text=True,
            check=False,
        ).stdout
        block, offset = re.search(r"located at block (\d+), offset (\w+)", output).groups()
        flip_bit(self.image, int(block) * 4096 + int(offset, 16) + 8)
        self.mount_disk()

    def get_free_size(self):
        statistics = os.statvfs(self.path)
        return statistics.f_bavail * statistics.f_frsize

    def fill_disk(self, remaining_size=0):
        with open(self.path / "filler", "ab", buffering=0) as filler:
            for step in (16 * MIB, MIB, 4 * KIB):
                with contextlib.suppress(OSError):
                    while not remaining_size or self.get_free_size() - step >= remaining_size:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)

    def remove_filler(self):
        (self.path / "filler").unlink(missing_ok=True)


@contextlib.contextmanager
def use_loop_disks(cluster, origins, size, file_system="ext4", mkfs_options=()):
    """Moves the data directories of `origins` to loop devices, and yields those."""
    for origin in origins:
        cluster.kill_node(origin)
    disks = [LoopDisk(origin, size, file_system, mkfs_options) for origin in origins]
    try:
        for origin in origins:
            cluster.start_node(origin)
        for node in cluster.origins + cluster.edges:
            cluster.wait_until_ready(node)
        yield disks
    finally:
        for origin, disk in zip(origins, disks):
            cluster.kill_node(origin)
            subprocess.run(["umount", "-l", disk.path], capture_output=True, check=False)


def restrict_edge(cluster, edge, origin):
    """Restarts `edge` so that it uses only `origin`."""
    for other in cluster.origins:
        if other is not origin:
            cluster.edit_config(edge, rf'\[\[origins\]\]\naddress = "[^"]*"\nname = "{other["name"]}"\n', "")
    cluster.edit_config(edge, r"\Z", "\n[control]\ndiscover_origins = false\n")
    cluster.kill_node(edge)
    cluster.start_node(edge)
    cluster.wait_until_ready(edge)


class ThrottlingProxy:
    """Forwards a loopback port to `target_address`. All connections share `bytes_per_second` toward the target; None is unlimited."""

    def __init__(self, target_address, bytes_per_second):
        self.bytes_per_second, self.next_send_time = bytes_per_second, 0
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"

        async def forward_stream(reader, writer, is_throttled):
            with contextlib.suppress(OSError):
                while data := await reader.read(16 * KIB):
                    if is_throttled and (rate := self.bytes_per_second):
                        self.next_send_time = max(self.next_send_time, time.monotonic()) + len(data) / rate
                        await asyncio.sleep(self.next_send_time - time.monotonic())
                    writer.write(data)
                    await writer.drain()
            writer.close()

        async def handle_connection(reader, writer):
            with contextlib.suppress(OSError):
                target_reader, target_writer = await asyncio.open_connection(*target_address.rsplit(":", 1))
                await asyncio.gather(
                    forward_stream(reader, target_writer, True), forward_stream(target_reader, writer, False)
                )
            writer.close()

        async def run_server():
            await (await asyncio.start_server(handle_connection, sock=listener, limit=16 * KIB)).serve_forever()

        threading.Thread(target=lambda: asyncio.run(run_server()), daemon=True).start()


def send_edge_request(origin, edge, method, path, body=b""):
    """Sends one HTTP/2 request to `origin`'s link port with `edge`'s credential. Returns the status and a body of under 64 KiB."""
    directory, context = Path(edge["config"]).parent, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(directory / "edge.pem", directory / "edge.key")
    context.set_alpn_protocols(["splitkey-http/1"])
    with context.wrap_socket(
        socket.create_connection(origin["link_address"].rsplit(":", 1), timeout=10), server_hostname=origin["name"]
    ) as stream:
        connection, status, response_body = h2.connection.H2Connection(), None, b""
        connection.initiate_connection()
        connection.send_headers(
            1, [(":method", method), (":scheme", "https"), (":authority", origin["name"]), (":path", path)]
        )
        connection.send_data(1, body, end_stream=True)
        while True:
            stream.sendall(connection.data_to_send())
            data = stream.recv(65536)
            require_condition(data, "the origin answers")
            for event in connection.receive_data(data):
                if isinstance(event, h2.events.ResponseReceived):
                    status = int(dict(event.headers)[b":status"])
                elif isinstance(event, h2.events.DataReceived):
                    response_body += event.data
                elif isinstance(event, (h2.events.StreamEnded, h2.events.StreamReset)):
                    return status, response_body
