"""Clients that record each exchange, and compare it with the versions that could explain it."""

import dataclasses
import random
import re
import socket
import ssl
import time
from collections.abc import Sequence

from promises.history import History, Register
from promises.site import Site
from promises.writers import (
    BLOCKED_ADDRESSES,
    DENIED_AGENT_COUNT,
    FILE_NAMES,
    INDEX_NAME,
    SECRET_NAME,
    Administrator,
    Tree,
)
from regressions.support.cluster import KIB
from regressions.support.http_client import create_passthrough_context

REQUESTED_NAMES = [*FILE_NAMES, *[INDEX_NAME] * 6, *[SECRET_NAME] * 3, "pool/", "dists/"]
RANGE_START = 50
TIMEOUT_SECONDS = 30
# docs/traffic.md says under a second.
BLOCK_DELAY_SECONDS = 2


@dataclasses.dataclass
class Response:
    status: int = 0
    headers: dict[str, str] = dataclasses.field(default_factory=dict)
    body: bytes = b""
    error: str = ""


class Connection:
    def __init__(self, port: int, context: ssl.SSLContext | None, source_address: str = "127.0.0.1") -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS, (source_address, 0))
        if context:
            self.socket = context.wrap_socket(self.socket, server_hostname="localhost")
        self.stream = self.socket.makefile("rb")
        self.port, self.response_count = port, 0

    def send_request(self, path: str, fields: str = "", method: str = "GET") -> None:
        self.socket.sendall(f"{method} {path} HTTP/1.1\r\nHost: localhost:{self.port}\r\n{fields}\r\n".encode())

    def read_response(self, method: str = "GET") -> Response:
        """After an error, the response has what the client accepted before it. Its status is 0 without a whole head."""
        response, chunks = Response(), []
        try:
            lines = []
            while (line := self.stream.readline()) != b"\r\n":
                if not line.endswith(b"\n"):
                    raise EOFError
                lines.append(line.decode("latin-1"))
            response.status = int(lines[0].split()[1])
            response.headers = {line.split(":")[0].lower(): line.split(":", 1)[1].strip() for line in lines[1:]}
            remainder = 0 if method == "HEAD" or response.status == 304 else int(response.headers["content-length"])
            while remainder:
                chunks.append(self.stream.read1(min(remainder, 256 * KIB)))
                remainder -= len(chunks[-1])
                if not chunks[-1]:
                    raise EOFError
            self.response_count += 1
        except (OSError, EOFError) as error:
            response.error = getattr(error, "reason", None) or type(error).__name__
        response.body = b"".join(chunks)
        return response

    def close(self) -> None:
        self.stream.close()
        self.socket.close()


@dataclasses.dataclass
class Request:
    register: Register[Tree]
    name: str
    method: str = "GET"
    # The name of the conditional field, or "Range" for a range without one.
    condition: str = ""
    copy: Response | None = None

    def format_fields(self) -> str:
        fields = f"Range: bytes={RANGE_START}-\r\n" * self.condition.endswith("Range")
        if self.copy:
            uses_date = self.condition == "If-Modified-Since" or (self.condition, len(self.name) % 2) == ("If-Range", 0)
            fields += f"{self.condition}: {self.copy.headers['last-modified' if uses_date else 'etag']}\r\n"
        return fields

    def is_explained(self, response: Response, tree: Tree) -> bool:
        content = tree.get(self.name)
        if self.name.endswith("/"):
            names = {name.removeprefix(self.name) for name in tree if name.startswith(self.name)}
            listed_names = set(re.findall(r'href="([^".]+)"', response.body.decode()))
            return response.status == 200 and (listed_names <= names if response.error else listed_names == names)
        if content is None or response.status == 404:
            return content is None and response.status == 404
        if response.status == 412:
            return self.condition == "Range"
        if (
            response.status in (304, 206)
            and self.condition != "Range"
            and not (self.copy and self.copy.body == content)
        ):
            return False
        expected_body = {200: content, 206: content[RANGE_START:]}.get(response.status)
        if expected_body is None:
            return response.status == 304
        return int(response.headers["content-length"]) == len(expected_body) and expected_body.startswith(response.body)


class Client:
    """Sends pipelines of random requests. Unless `expects_faults`, none may be refused, cut or left unanswered.

    As real clients do, it repeats requests that a reused connection leaves unanswered.
    """

    def __init__(
        self, site: Site, history: History, seed: str, mode: str, ports: Sequence[int], trees: Sequence[Register[Tree]]
    ) -> None:
        contexts = {"split": site.tls_context, "passthrough": create_passthrough_context(site), "digest": None}
        self.history, self.random, self.mode, self.context = history, random.Random(seed), mode, contexts[mode]
        self.ports, self.trees, self.expects_faults = ports, trees, False
        self.max_delay = self.random.choice([0.02, 0.1, 1.0])
        self.source_address = f"127.0.{self.random.randrange(1, 200)}.1"
        self.connection: Connection | None = None
        self.copies: dict[tuple[str, str], Response] = {}

    def draw_request(self) -> Request:
        request = Request(self.random.choice(self.trees), self.random.choice(REQUESTED_NAMES))
        copy, choice = self.copies.get((request.register.name, request.name)), self.random.random()
        if request.name.endswith("/") or choice < 0.5:
            return request
        if choice < 0.6 or not copy:
            request.method, request.condition = self.random.choice([("HEAD", ""), ("GET", "Range")])
        else:
            request.condition = self.random.choice(["If-None-Match", "If-Modified-Since", "If-Range"])
            request.copy = copy
        return request

    def record_failure(self, kind: str, description: str) -> None:
        self.history.record_event(kind, description=description)
        self.history.check_condition(self.expects_faults, "continuity", f"{kind}: {description}")

    def close_connection(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None

    def run_step(self) -> None:
        time.sleep(self.random.uniform(0, self.max_delay))
        port = self.connection.port if self.connection else self.random.choice(self.ports)
        try:
            connection = self.connection = self.connection or Connection(port, self.context, self.source_address)
        except OSError as error:
            self.record_failure("failed connection", f"{self.mode} at {port}: {error!r}")
            time.sleep(0.1)
            return
        requests = [self.draw_request() for _ in range(self.random.choice([1, 1, 1, 4]))]
        start_time = time.monotonic()
        try:
            for request in requests:
                connection.send_request(
                    f"{request.register.name}/{request.name}", request.format_fields(), request.method
                )
        except OSError:
            # Reading reports it.
            connection.socket.settimeout(1)
        for request in requests:
            is_reused, response = connection.response_count > 0, connection.read_response(request.method)
            if response.status == 0 and is_reused and response.error != "TimeoutError":
                self.history.record_event("closed between requests", mode=self.mode, error=response.error)
            else:
                self.check_response(request, response, start_time, port)
            if response.error or response.headers.get("connection") == "close":
                self.close_connection()
                return
        if self.random.random() < 0.05:
            self.close_connection()

    def check_response(self, request: Request, response: Response, start_time: float, port: int) -> None:
        description = (
            f"{self.mode} at {port}: {request.method} {request.register.name}/{request.name} {request.format_fields()!r} "
            f"got {response.status}, {len(response.body)} bytes, {response.headers.get('etag')} {response.error}"
        )
        if response.error:
            self.record_failure(f"cut by {response.error}", description)
        if response.status in (502, 503):
            self.record_failure(f"{self.mode} {response.status}", f"{description} {response.body[:100]!r}")
            is_valid = self.mode == "digest" or 1 <= int(response.headers.get("retry-after", 0)) <= 180
            self.history.check_condition(is_valid, "refusals", description)
        elif response.status:
            self.history.record_event(f"{self.mode} {response.status}", request=description, start_time=start_time)
            register, explains = request.register, lambda tree: request.is_explained(response, tree)
            indexes = self.history.record_read(register, start_time, explains, description)
            if indexes and (request.condition, response.status) == ("Range", 206):
                contents = {version.state.get(request.name) for version in register.versions[: indexes[0] + 1]}
                self.history.check_condition(len(contents - {None}) == 1, "resume guard", description)
            is_whole = (request.method, response.status, response.error) == ("GET", 200, "")
            if is_whole and "last-modified" in response.headers:
                self.copies[register.name, request.name] = response


class RestrictedClient:
    """Sends requests that the administrator's rules or blocks may refuse, on kept-alive and new connections."""

    def __init__(self, site: Site, history: History, seed: int, administrator: Administrator) -> None:
        self.site, self.history, self.administrator = site, history, administrator
        self.random, self.expects_faults = random.Random(seed), True
        self.connections: dict[str, Connection] = {}

    def run_step(self) -> None:
        time.sleep(0.03)
        address = self.random.choice([*BLOCKED_ADDRESSES, "127.0.0.1"])
        agent = f"denied-{self.random.randrange(DENIED_AGENT_COUNT)}"
        try:
            # The last edge may be hostile, and state other addresses.
            port = self.random.choice(self.site.edges[:-1])["port"]
            connection = self.connections.pop(address, None) or Connection(port, self.site.tls_context, address)
            start_time = time.monotonic()
            connection.send_request("/hello.txt", f"User-Agent: {agent}\r\n")
            response = connection.read_response()
        except OSError:
            self.history.record_event("restricted client: no connection")
            return
        self.history.record_event(f"restricted client: {response.status}")
        if response.status in (200, 403):
            description = f"{agent} from {address} at {connection.port} got {response.status}"
            is_denied = response.status == 403
            rules, blocks = self.administrator.denied_agent, self.administrator.blocked_address
            self.history.record_read(rules, start_time, lambda denied: (denied == agent) == is_denied, description)
            versions = blocks.versions[blocks.find_confirmed_index(start_time - BLOCK_DELAY_SECONDS) :]
            self.history.check_condition(any(version.state != address for version in versions), "blocks", description)
        if response.error or self.random.random() < 0.1:
            connection.close()
        else:
            self.connections[address] = connection
