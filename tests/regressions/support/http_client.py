"""HTTP clients and load generators that verify each response."""

import asyncio
import collections
import http.client
import os
import random
import socket
import ssl
import threading
import time
import urllib.parse
import urllib.request

from regressions.support.case import require_condition
from regressions.support.cluster import KIB, MIB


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
    """Requests random paths and ranges of `files` on a thread until `stop_load`.

    It repeats no request. With `is_wget` it says so, as wget does, and like wget reuses no connection whose end has arrived.
    """

    def __init__(
        self, cluster, edges, files, connection_count=8, interval=0.0, range_fraction=0.3, timeout=20, is_wget=False
    ):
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
                if is_wget:
                    headers += "User-Agent: Wget/1.21.3\r\n"
                    if connection and connection.reader.at_eof():
                        connection = connection.close()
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


class PipelinedDownload:
    """A slow download that stays with a live origin, because a second request follows. Its request is incomplete until `finish_request`."""

    def __init__(self, cluster, path, content):
        self.content, self.outcome, self.finish_event = content, None, threading.Event()
        client_socket = socket.socket()
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        client_socket.settimeout(90)
        client_socket.connect(("127.0.0.1", cluster.edges[0]["port"]))
        self.socket = cluster.tls_context.wrap_socket(client_socket, server_hostname="localhost")
        self.socket.sendall(f"GET {path} HTTP/1.1\r\n".encode())
        self.response = http.client.HTTPResponse(self.socket)
        self.thread = threading.Thread(target=self.read_body, daemon=True)

    def finish_request(self, expected_status=200):
        self.socket.sendall(b"Host: localhost\r\n\r\nGET /hello.txt HTTP/1.1\r\nHost: localhost\r\n\r\n")
        self.response.begin()
        require_condition(self.response.status == expected_status, f"the status is {self.response.status}")
        self.thread.start()

    def read_body(self):
        body = bytearray()
        try:
            while data := self.response.read(16 * KIB):
                body += data
                self.finish_event.wait(0.2)
            self.outcome = "ok" if body == self.content else f"cut at {len(body)}"
        except OSError as error:
            self.outcome = f"{type(error).__name__} at {len(body)}"
        self.response.close()
        self.socket.close()

    def finish_download(self):
        self.finish_event.set()
        self.thread.join()
        return self.outcome


def create_passthrough_context(cluster):
    """Returns a TLS context without a CBC suite."""
    context = ssl.create_default_context(cafile=cluster.ca_certificate)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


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


def open_connection(cluster, timeout=30):
    return http.client.HTTPSConnection(
        "localhost", cluster.edges[0]["port"], context=cluster.tls_context, timeout=timeout
    )


def get_response(cluster, path, headers=None, timeout=30):
    """Returns the status, the header fields and the body of a GET of `path` through the first edge."""
    connection = open_connection(cluster, timeout)
    try:
        connection.request("GET", urllib.parse.quote(os.fsencode(path)), headers=headers or {})
        response = connection.getresponse()
        return response.status, {name.lower(): value for name, value in response.getheaders()}, response.read()
    finally:
        connection.close()


def get_response_status(cluster, path):
    return get_response(cluster, path)[0]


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


def start_passthrough_download(cluster, path, content):
    """Starts a slow download by a client without a CBC suite, which keeps a replaced origin process running."""
    split_context, cluster.tls_context = cluster.tls_context, ssl.create_default_context(cafile=cluster.ca_certificate)
    cluster.tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
    try:
        return SlowDownload(cluster, cluster.edges[0], path, content)
    finally:
        cluster.tls_context = split_context
