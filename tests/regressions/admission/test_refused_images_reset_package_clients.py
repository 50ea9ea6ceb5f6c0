"""ADM-3, ADM-6: while an origin refuses a crowd's image downloads, it also resets the clients of packages, in all networks.

Trigger: no fault. An origin's tag capacity is committed to image downloads; its tagging threads share a CPU with a busy
loop, which stands for a larger load. 800 further clients a second, each from a network of its own, ask for the image once
and never return. Other networks request a small cached file.
Expected: only responses over 64 MiB get 503, and only networks that return before their `Retry-After` lose connections.
Got: after about 30 s, half of the clients of the small file are reset before their handshakes, for `tag_work`.
--control lets 100 clients a second ask for the image.
"""

import collections
import contextlib
import multiprocessing
import os
import random
import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, start_wrapped_node
from regressions.support.http_client import SlowDownload, fetch_when_available, get_response

PROCESS_COUNT, ARRIVALS_PER_SECOND, CROWD_SECONDS, PROBE_SECONDS = 5, 100 if IS_CONTROL else 800, 46, 6


def fetch_status(cluster, path, address):
    try:
        plain_socket = socket.create_connection(("127.0.0.1", cluster.edges[0]["port"]), 10, (address, 0))
        with cluster.tls_context.wrap_socket(plain_socket, server_hostname="localhost") as client:
            client.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            return client.recv(12)[9:].decode()
    except OSError as error:
        return type(error).__name__


def request_image_repeatedly(cluster, process_index):
    start_time, rate = time.monotonic(), ARRIVALS_PER_SECOND / PROCESS_COUNT
    for index in range(int(rate * (CROWD_SECONDS + 20))):
        time.sleep(max(0, start_time + index / rate - time.monotonic()))
        fetch_status(cluster, "/image.iso", f"127.{10 + 45 * process_index + index // 250}.{index % 250}.1")


def restart_with_slow_tagging(cluster, origin):
    """The busy loop is in the origin's session, because priorities may apply only within one."""
    cpu = random.choice(list(os.sched_getaffinity(0)))
    script = f"taskset -c {cpu} timeout --foreground 120 sh -c 'while :; do :; done' & exec \"$@\""
    cluster.kill_node(origin)
    pid = start_wrapped_node(cluster, origin, ["sh", "-c", script, "sh"]).pid
    for node in (origin, cluster.edges[0]):
        cluster.wait_until_ready(node)
    require_condition(fetch_when_available(cluster, "/hello.txt")[0] == 200, "the origin does not serve")
    for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(ProcessLookupError):
            if os.getpriority(os.PRIO_PROCESS, thread_id) > os.getpriority(os.PRIO_PROCESS, pid):
                os.setpriority(os.PRIO_PROCESS, thread_id, 19)
                os.sched_setaffinity(thread_id, {cpu})


@pytest.mark.manual
@pytest.mark.bug("H633", xfail=True, strict=False)
def test_refused_images_reset_package_clients():
    with Cluster(origin_settings=["workers=1"], edge_settings=["cache.memory_size=256MiB"]) as cluster:
        origin, content = cluster.origins[0], os.urandom(200 * MIB)
        cluster.publish_files({"image.iso": content})
        for path in ("/image.iso", "/hello.txt"):
            require_condition(get_response(cluster, path)[0] == 200, f"{path} is not served")
        restart_with_slow_tagging(cluster, origin)
        context = multiprocessing.get_context("fork")
        crowd = [context.Process(target=request_image_repeatedly, args=(cluster, i)) for i in range(PROCESS_COUNT)]
        for _ in range(250):
            if SlowDownload(cluster, cluster.edges[0], "/image.iso", content, 1_250_000).status == 503:
                break
            time.sleep(0.1)
        else:
            require_condition(False, "the origin admits every download")
        for process in crowd:
            process.start()
        # These replace the capacity that the first downloads free.
        probe_time = time.monotonic() + CROWD_SECONDS - PROBE_SECONDS - 4
        while time.monotonic() < probe_time:
            with contextlib.suppress(OSError):
                SlowDownload(cluster, cluster.edges[0], "/image.iso", content, 1_250_000)
            time.sleep(0.24)
        outcomes = collections.Counter()
        for index in range(10 * PROBE_SECONDS):
            outcomes[fetch_status(cluster, "/hello.txt", f"127.2.{index}.1")] += 1
            time.sleep(0.1)
        require_condition(all(process.is_alive() for process in crowd), "the crowd ended before the last probe")
        refusals = cluster.get_metrics(origin, "refusals_total")
        for process in crowd:
            process.kill()
    print(f"outcomes of the small file {dict(outcomes)}; {refusals}")
    require_condition(sum(refusals.values()) > ARRIVALS_PER_SECOND * CROWD_SECONDS / 3, "too few images were refused")
    assert outcomes["200"] >= outcomes.total() * 9 // 10
