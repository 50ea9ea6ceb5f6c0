"""Publishes at a fixed rate, and reads each confirmed publish back through a random edge."""

import contextlib
import http.client
import json
import random
import socket
import ssl
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from inventory import Node
from latency import get_percentile

FILE_NAME = "stream.jsonl"
# A prefix has one publish at a time, so that each read has exactly one right answer.
PREFIX_COUNT = 200
READ_ATTEMPT_COUNT = 8
READ_TIMEOUT_SECONDS = 10


@dataclass(frozen=True)
class StreamPublish:
    scheduled_time: float
    milliseconds: int
    # "verified", "wrong", "unread" or "failed"
    outcome: str
    detail: str


def fetch_file(edge: Node, path: str, context: ssl.SSLContext) -> tuple[int, bytes]:
    address = (edge.machine.host, edge.https_port)
    with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
        connection.sock = context.wrap_socket(
            socket.create_connection(address, READ_TIMEOUT_SECONDS),
            server_hostname="localhost",
        )
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read()


def verify_file(
    edges: list[Node], path: str, expected: bytes, context: ssl.SSLContext
) -> tuple[str, str]:
    """Returns the outcome and its detail."""
    detail = ""
    for edge in random.choices(edges, k=READ_ATTEMPT_COUNT):
        try:
            status, body = fetch_file(edge, path, context)
        except (OSError, http.client.HTTPException) as error:
            detail = type(error).__name__
            continue
        if (status, body) == (200, expected):
            return "verified", ""
        detail = f"status {status}"
        if status != 503:
            return "wrong", f"{path} at {edge.name}: {detail}, {body[:40]!r}"
    return "unread", detail


def run_publish_stream(
    rate: float,
    duration_seconds: int,
    edges: list[Node],
    credentials: Path,
    data_directory: Path,
    output_directory: Path,
) -> None:
    """Each publish replaces two files of about 4 kB, and is timed from its scheduled start."""
    context = ssl.create_default_context(cafile=credentials / "site.pem")
    locks = [threading.Lock() for _ in range(PREFIX_COUNT)]

    def publish_files(index: int, scheduled_time: float) -> StreamPublish:
        prefix = f"stream/{index % PREFIX_COUNT}"
        tree = data_directory / prefix
        with locks[index % PREFIX_COUNT]:
            tree.mkdir(parents=True, exist_ok=True)
            for name in ("index", "package"):
                (tree / name).write_text(f"{name} of {scheduled_time:.6f}\n" * 140)
            options = [f"--config={credentials}/admin.toml", f"--prefix=/{prefix}"]
            result = subprocess.run(
                ["splitkey", "publish", *options, tree],
                check=False,
                capture_output=True,
                text=True,
            )
            milliseconds = round((time.time() - scheduled_time) * 1000)
            outcome = ("failed", f"{result.returncode}: {result.stderr[-200:].strip()}")
            if result.returncode == 0:
                expected = (tree / "index").read_bytes()
                outcome = verify_file(edges, f"/{prefix}/index", expected, context)
        return StreamPublish(scheduled_time, milliseconds, *outcome)

    start_time, futures = time.time(), []
    with ThreadPoolExecutor(PREFIX_COUNT) as executor:
        for index in range(round(rate * duration_seconds)):
            scheduled_time = start_time + index / rate
            time.sleep(max(0, scheduled_time - time.time()))
            futures.append(executor.submit(publish_files, index, scheduled_time))
    with (output_directory / FILE_NAME).open("a") as file:
        for future in futures:
            print(json.dumps(asdict(future.result())), file=file)


def format_publishes(publishes: list[StreamPublish]) -> str:
    times = [publish.milliseconds for publish in publishes]
    outcomes = dict(Counter(publish.outcome for publish in publishes))
    return f"{outcomes}; p50 {get_percentile(times, 50)}, p99 {get_percentile(times, 99)}, max {max(times)} ms"


def print_publish_stream(directory: Path, start_time: float, end_time: float) -> bool:
    """Returns whether no read was wrong."""
    publishes = [
        publish
        for file in directory.rglob(FILE_NAME)
        for line in file.read_text().splitlines()
        for publish in [StreamPublish(**json.loads(line))]
        if start_time - 1 <= publish.scheduled_time <= end_time
    ]
    if publishes:
        print(f"== publish stream: {format_publishes(publishes)}")
    intervals = defaultdict(list)
    for publish in publishes:
        second = max(0, int(publish.scheduled_time - start_time))
        intervals[second // 10 * 10].append(publish)
    for second in sorted(intervals):
        print(f"   from {second} s: {format_publishes(intervals[second])}")
    details = Counter(publish.detail for publish in publishes if publish.detail)
    for detail, count in details.most_common(5):
        print(f"   {count} times: {detail}")
    return all(publish.outcome != "wrong" for publish in publishes)
