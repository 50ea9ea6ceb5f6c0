"""CACHE-4, PERF-3: an edge's cold start with 1,000 concurrent downloads takes more memory than the manual's sizing rule.

Trigger: no fault. 1,000 clients each download a different file of 3 MiB that the edge lacks, and pause after the head.
The argument names the mode. Expected: every download is whole, and the edge stays within its memory tier plus the overhead
in docs/caching.md. --control has 10 clients.
"""

import asyncio
import hashlib
import os
import re
import resource
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, find_free_port, is_port_free
from regressions.support.waiting import wait_until

CLIENT_COUNT, FILE_SIZE = 10 if IS_CONTROL else 1000, 3 * MIB
# One proxy gives an address 768 connections.
PROXY_COUNT = 2
MEMORY_SIZE_MIB, FILL_BUDGET_MIB, WRITE_QUEUE_MIB, BASE_MIB, CONNECTION_KIB = 128, 32, 64, 128, 48
ORIGIN_SETTINGS = ["concentrate_load=true", "admission.uplink_megabits_per_second=2500"]


def start_proxy(cluster):
    edge, port = cluster.edges[0], find_free_port()
    arguments = ["--listen", f"127.0.0.1:{port}", "--cacert", cluster.ca_certificate, "--edge", edge["https_address"]]
    command = [cluster.program, "proxy", *arguments, f"https://localhost:{edge['port']}"]
    cluster.children.append(subprocess.Popen(command))
    require_condition(wait_until(lambda: not is_port_free(port), 20), "the proxy does not listen")
    return port


async def request_file(index, port, tls_context):
    """Returns the streams of a response with status 200. Repeats the request after a refusal."""
    for _ in range(120):
        client_socket = socket.socket()
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        client_socket.bind((f"127.{1 + index // 256}.{index % 256}.1", 0))
        client_socket.setblocking(False)
        await asyncio.get_running_loop().sock_connect(client_socket, ("127.0.0.1", port))
        options = {"ssl": tls_context, "server_hostname": "localhost"} if tls_context else {}
        try:
            reader, writer = await asyncio.open_connection(sock=client_socket, **options)
        except ConnectionResetError:
            # An origin that is short of CPU time refuses handshakes.
            await asyncio.sleep(1)
            continue
        writer.write(f"GET /{index} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        head = await reader.readuntil(b"\r\n\r\n")
        if head.startswith(b"HTTP/1.1 200"):
            return reader, writer
        require_condition(head.startswith(b"HTTP/1.1 503"), f"the response is {head!r}")
        writer.close()
        await asyncio.sleep(1)
    require_condition(False, f"file {index} is refused for 120 s")


async def download_file(index, port, tls_context):
    reader, writer = await request_file(index, port, tls_context)
    await asyncio.sleep(5)
    digest, remaining_length = hashlib.sha256(), FILE_SIZE
    while remaining_length and (data := await reader.read(remaining_length)):
        digest.update(data)
        remaining_length -= len(data)
    writer.close()
    return digest.digest()


def get_peak_memory_mib(cluster, edge):
    """Returns the kernel's high-water mark of the resident memory, without the mapped executable.

    That counts as `RssShmem` if it is on a tmpfs.
    """
    status = Path(f"/proc/{cluster.list_pids(edge)[0]}/status").read_text()
    peak_kib, *file_kib = (int(re.search(rf"{name}:\s+(\d+)", status)[1]) for name in ["VmHWM", "RssFile", "RssShmem"])
    return (peak_kib - sum(file_kib)) // KIB


def check_cold_start(blob_count):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    edge_settings = [f"cache.memory_size={MEMORY_SIZE_MIB}MiB", "cache.disk_size=4GiB"]
    with Cluster(origin_settings=ORIGIN_SETTINGS, edge_settings=edge_settings) as cluster:
        edge, expected_digests, suffix = cluster.edges[0], [], os.urandom(FILE_SIZE - 4)
        for start in range(0, CLIENT_COUNT, 100):
            indexes = range(start, min(start + 100, CLIENT_COUNT))
            files = {str(index): (index % blob_count).to_bytes(4) + suffix for index in indexes}
            expected_digests += [hashlib.sha256(content).digest() for content in files.values()]
            cluster.publish_files(files)
        ports, tls_context = [edge["port"]], cluster.tls_context
        if "digest" in ARGUMENTS:
            ports, tls_context = [start_proxy(cluster) for _ in range(PROXY_COUNT)], None
        elif "passthrough" in ARGUMENTS:
            tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
        samples = []

        async def run_clients():
            downloads = asyncio.gather(
                *(download_file(index, ports[index % len(ports)], tls_context) for index in range(CLIENT_COUNT))
            )
            while not (await asyncio.wait([downloads], timeout=0.2))[0]:
                samples.append(cluster.get_usage(edge)["anonymous_mib"])
            return downloads.result()

        digests = asyncio.run(run_clients())
        samples.append(get_peak_memory_mib(cluster, edge))
        print(cluster.get_metrics(cluster.origins[0], "connections_total|responses_total"))
    print(f"anonymous memory of the edge in MiB: at most {max(samples)}; {samples[::10]}")
    assert digests == expected_digests
    overhead_mib = FILL_BUDGET_MIB + WRITE_QUEUE_MIB + BASE_MIB + CLIENT_COUNT * CONNECTION_KIB // KIB
    assert max(samples) <= MEMORY_SIZE_MIB + overhead_mib


@pytest.mark.bug("X617", "split")
@pytest.mark.bug("X617", "digest")
@pytest.mark.bug("B780", "passthrough")
@pytest.mark.manual
def test_cold_start_exceeds_edge_memory():
    check_cold_start(CLIENT_COUNT)


@pytest.mark.bug("B780", "passthrough")
def test_slow_passthrough_takes_edge_memory():
    """An edge caches no passthrough content, so a few distinct blobs show the same with less disk space."""
    check_cold_start(10)
