"""SEC-10, DNS-2: a few Mbit/s of queries from one client make `splitkey dns` delay or drop all others over UDP.

One task parses and answers all datagrams of an address, and a query's cost has no bound near its length.

    pointers    10 datagrams a second of 64 kB. Each of their 6,800 names follows 8,000 compression pointers
    labels      5,000 valid queries a second, each for a name of 121 labels in the zone

With `--control`, the datagrams have the same rate and length, but each name follows one pointer, or has 6 labels.
"""

import contextlib
import multiprocessing
import socket
import statistics
import struct
import time

import dns.message
import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.steering import DnsServer, assign_edge_addresses

DURATION_SECONDS, BATCH_INTERVAL = 8, 0.01
POINTER_COUNT, RECORD_COUNT = 8000, 3400


def encode_pointer(offset):
    return struct.pack(">H", 0xC000 | offset)


def create_pointer_query():
    """Returns a query whose NULL record has a chain of pointers, and whose NS records' names start in that chain."""
    message = struct.pack(">6H", 1, 0, 1, 1 + RECORD_COUNT, 0, 0) + b"\x06mirror\x07example\0\0\1\0\1"
    message += b"\0" + struct.pack(">HHIH", 10, 1, 0, 1 + 2 * POINTER_COUNT)
    offsets = [len(message), *range(len(message) + 1, len(message) + 1 + 2 * POINTER_COUNT, 2)]
    message += b"\0" + b"".join(map(encode_pointer, offsets[:-1]))
    name = encode_pointer(offsets[0 if IS_CONTROL else -1])
    return message + (name + struct.pack(">HHIH", 2, 1, 0, len(name)) + name) * RECORD_COUNT


def create_label_query():
    labels = ["a" * 58, "a" * 58, "a" * 59, "a" * 59] if IS_CONTROL else ["a"] * 119
    return dns.message.make_query(".".join([*labels, "mirror.example"]), "A").to_wire()


def send_queries(port, query, queries_per_second):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.bind(("127.9.0.1", 0))
        start_time, sent_count = time.monotonic(), 0
        while (elapsed := time.monotonic() - start_time) < DURATION_SECONDS + 3:
            # After a delay, a burst would overflow the socket's buffer in the control too.
            due_count = int(elapsed * queries_per_second) - sent_count
            for _ in range(min(due_count, 1 + int(2 * BATCH_INTERVAL * queries_per_second))):
                with contextlib.suppress(OSError):
                    client.sendto(query, ("127.0.0.1", port))
            sent_count += due_count
            time.sleep(BATCH_INTERVAL)


@pytest.mark.bug("X711", "pointers")
@pytest.mark.bug("X711", "labels")
def test_costly_queries_stop_dns():
    query, rate = (create_pointer_query(), 10) if "pointers" in ARGUMENTS else (create_label_query(), 5000)
    with Cluster(edge_count=2, origin_settings=["concentrate_load=true"]) as cluster:
        assign_edge_addresses(cluster)
        server = DnsServer(cluster, extra_config='records = ["_acme-challenge NS acme.example.org."]').start_server()
        server.wait_for_edges(cluster.edges)
        sender = multiprocessing.get_context("fork").Process(target=send_queries, args=(server.port, query, rate))
        sender.start()
        time.sleep(1)
        start_ticks, start_time, delays = cluster.get_usage(server.node)["cpu_ticks"], time.monotonic(), []
        while (query_time := time.monotonic()) < start_time + DURATION_SECONDS:
            server.list_addresses()
            delays.append(time.monotonic() - query_time)
            time.sleep(0.05)
        cpu_seconds = (cluster.get_usage(server.node)["cpu_ticks"] - start_ticks) / 100
        require_condition(sender.is_alive(), "the sender ended early")
        sender.join()
    report = (
        f"at {len(query) * rate * 8 / 1e6:.1f} Mbit/s, the server took {cpu_seconds} s of CPU time; "
        f"other queries took a median of {statistics.median(delays):.3f} s, with a timeout of 1 s"
    )
    log_line(report)
    assert cpu_seconds < DURATION_SECONDS / 4 or statistics.median(delays) < 0.05, report
