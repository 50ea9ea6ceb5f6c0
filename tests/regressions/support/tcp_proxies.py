"""Loopback TCP proxies that delay, throttle, stall or cut connections."""

import asyncio
import contextlib
import re
import socket
import struct
import threading
import time
from pathlib import Path

from regressions.support.case import require_condition
from regressions.support.cluster import KIB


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


class TruncatingProxy:
    """Forwards TCP to `target_port`. While `cut_count` is positive, it closes a connection that has returned `byte_limit` bytes."""

    def __init__(self, target_port):
        self.target_port, self.byte_limit, self.cut_count, self.before_cut = target_port, 0, 0, None
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def schedule_cuts(self, byte_limit, cut_count=1, before_cut=None):
        """`before_cut` runs after the last forwarded byte and before the connection closes."""
        self.byte_limit, self.cut_count, self.before_cut = byte_limit, cut_count, before_cut

    def accept_connections(self):
        while True:
            threading.Thread(target=self.forward_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def forward_connection(self, client):
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as server:

            def forward_requests():
                with contextlib.suppress(OSError):
                    while data := client.recv(64 * KIB):
                        server.sendall(data)
                    server.shutdown(socket.SHUT_WR)

            threading.Thread(target=forward_requests, daemon=True).start()
            byte_count = 0
            try:
                while data := server.recv(64 * KIB):
                    if self.cut_count > 0 and byte_count <= self.byte_limit < byte_count + len(data):
                        self.cut_count -= 1
                        client.sendall(data[: self.byte_limit - byte_count])
                        self.before_cut and self.before_cut()
                        break
                    client.sendall(data)
                    byte_count += len(data)
            finally:
                for connection in (client, server):
                    with contextlib.suppress(OSError):
                        connection.shutdown(socket.SHUT_RDWR)


class StallingProxy:
    """Forwards TCP on loopback. Bytes toward `target_port` wait while `is_sending` is clear, and replies while `is_receiving` is."""

    def __init__(self, target_port):
        self.listener, self.target_port = socket.create_server(("127.0.0.1", 0)), target_port
        self.port = self.listener.getsockname()[1]
        self.is_sending, self.is_receiving = threading.Event(), threading.Event()
        self.delay, self.bytes_per_second = 0, None
        self.is_sending.set()
        self.is_receiving.set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, client):
        with contextlib.suppress(OSError), client, socket.create_connection(("127.0.0.1", self.target_port)) as target:
            for stream in (client, target):
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            replies = threading.Thread(target=self.copy_bytes, args=(target, client, self.is_receiving), daemon=True)
            replies.start()
            self.copy_bytes(client, target, self.is_sending)
            replies.join()

    def copy_bytes(self, source, destination, is_enabled):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if delay := self.delay + len(data) / (self.bytes_per_second or float("inf")):
                    time.sleep(delay)
                is_enabled.wait()
                destination.sendall(data)
        for stream in (source, destination):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def write_admin_config(self, cluster):
        """Returns a copy of admin.toml that reaches the target through this proxy."""
        path = Path(cluster.admin_config).with_name("admin-proxy.toml")
        path.write_text(Path(cluster.admin_config).read_text().replace(f':{self.target_port}"', f':{self.port}"'))
        return path


class ReplyDroppingProxy(StallingProxy):
    """Holds the replies from the first one at which `has_committed()` is true. `end_outage` discards them and closes their connections."""

    def __init__(self, target_port, has_committed):
        super().__init__(target_port)
        self.has_committed, self.is_holding, self.has_ended = has_committed, threading.Event(), threading.Event()

    def copy_bytes(self, source, destination, is_enabled):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_enabled is self.is_receiving and not self.has_ended.is_set() and self.has_committed():
                    self.is_holding.set()
                    self.has_ended.wait()
                    break
                destination.sendall(data)
        for stream in (source, destination):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def end_outage(self):
        self.has_ended.set()


def start_link(target_port, one_way_delay=0.0, bytes_per_second=0):
    """Returns the port of a TCP relay. It passes on each direction's FIN after its data."""

    async def forward_stream(source, destination):
        loop, queue = asyncio.get_running_loop(), asyncio.Queue(512)

        async def receive_data():
            with contextlib.suppress(OSError):
                while data := await loop.sock_recv(
                    source, max(1400, bytes_per_second // 100) if bytes_per_second else 65536
                ):
                    if bytes_per_second:
                        await asyncio.sleep(len(data) / bytes_per_second)
                    await queue.put((time.monotonic() + one_way_delay, data))
            await queue.put((time.monotonic() + one_way_delay, b""))

        task = asyncio.create_task(receive_data())
        with contextlib.suppress(OSError):
            while True:
                due_time, data = await queue.get()
                await asyncio.sleep(max(0, due_time - time.monotonic()))
                if not data:
                    destination.shutdown(socket.SHUT_WR)
                    break
                await loop.sock_sendall(destination, data)
        task.cancel()
        await asyncio.wait([task])

    async def handle_connection(client):
        with client, socket.socket() as server, contextlib.suppress(OSError):
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            server.connect(("127.0.0.1", target_port))
            for connection in (client, server):
                connection.setblocking(False)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.gather(forward_stream(client, server), forward_stream(server, client))

    listener = socket.create_server(("127.0.0.1", 0))
    listener.setblocking(False)

    async def run_server():
        tasks = []
        while True:
            tasks.append(
                asyncio.create_task(handle_connection((await asyncio.get_running_loop().sock_accept(listener))[0]))
            )

    threading.Thread(target=lambda: asyncio.run(run_server()), daemon=True).start()
    return listener.getsockname()[1]


def start_rate_limit_proxy(target_port, get_bytes_per_second):
    """Returns the port of a proxy that limits each connection's data from `target_port` to `get_bytes_per_second()`."""
    listener = socket.create_server(("127.0.0.1", 0))

    def forward_stream(source, target, is_limited):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                target.sendall(data)
                time.sleep(len(data) / get_bytes_per_second() if is_limited else 0)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)

    def accept_clients():
        while True:
            client, server = listener.accept()[0], socket.socket()
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            # With the loopback MSS, the sender's socket buffer would hold megabytes.
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            if server.connect_ex(("127.0.0.1", target_port)):  # The target may still be starting.
                client.close()
                server.close()
                continue
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=forward_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_clients, daemon=True).start()
    return listener.getsockname()[1]


class CuttingProxy:
    """Forwards TCP to `target_port`. Once `remaining_bytes` have gone to clients, it calls `on_limit` and cuts that connection.

    If `stays_closed` is set, it then also resets every later connection. `bytes_per_second` throttles each connection.
    """

    def __init__(self, target_port):
        self.target_port, self.listener = target_port, socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.set_fault()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def set_fault(self, remaining_bytes=None, on_limit=None, stays_closed=False, resets=False, bytes_per_second=None):
        self.remaining_bytes, self.on_limit, self.stays_closed, self.resets, self.bytes_per_second = (
            remaining_bytes,
            on_limit,
            stays_closed,
            resets,
            bytes_per_second,
        )
        self.forwarded_bytes, self.has_cut = 0, False

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, client):
        with contextlib.suppress(OSError), client, socket.socket() as server:
            if self.bytes_per_second:
                # The loopback interface's large buffers and segments would hide the rate from the server.
                server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
                server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            server.connect(("127.0.0.1", self.target_port))

            def forward_requests():
                with contextlib.suppress(OSError):
                    while data := client.recv(65536):
                        server.sendall(data)
                    server.shutdown(socket.SHUT_WR)

            for endpoint in (client, server):
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            thread = threading.Thread(target=forward_requests, daemon=True)
            thread.start()
            with contextlib.suppress(OSError):
                while not (self.has_cut and self.stays_closed) and (data := server.recv(16384)):
                    if self.remaining_bytes is not None and len(data) >= self.remaining_bytes:
                        data, self.remaining_bytes, self.has_cut = data[: self.remaining_bytes], None, True
                        client.sendall(data)
                        self.on_limit and self.on_limit()
                        break
                    if self.remaining_bytes is not None:
                        self.remaining_bytes -= len(data)
                    self.forwarded_bytes += len(data)
                    client.sendall(data)
                    if self.bytes_per_second:
                        time.sleep(len(data) / self.bytes_per_second)
            if self.resets:
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            client.shutdown(socket.SHUT_RD if self.resets else socket.SHUT_WR)
            thread.join(5)


class TcpProxy:
    def __init__(self, port, target_address, address="127.0.0.1"):
        host, target_port = target_address.rsplit(":", 1)
        self.target, self.corrupts_responses, self.resets_connections = (host, int(target_port)), False, False
        self.sockets = [
            socket.create_server((address, port), family=socket.AF_INET6 if ":" in address else socket.AF_INET)
        ]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.sockets[0].accept()[0]
                if self.resets_connections:
                    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    client.close()
                    continue
                pair = client, socket.create_connection(self.target)
                self.sockets += pair
                for direction in (pair, pair[::-1]):
                    threading.Thread(target=self.forward_data, args=direction, daemon=True).start()

    def forward_data(self, source, destination):
        with contextlib.suppress(OSError):
            is_response = source.getpeername() == self.target
            while data := bytearray(source.recv(65536)):
                data[min(20, len(data) - 1)] ^= is_response and self.corrupts_responses
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    def close_sockets(self):
        for open_socket in self.sockets:
            with contextlib.suppress(OSError):
                open_socket.shutdown(socket.SHUT_RDWR)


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
