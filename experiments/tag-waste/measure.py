"""Prints the bytes tagged per delivered byte when two thirds of an image's downloads are slow and abort.

    SPLITKEY=target/release/splitkey PYTHONPATH=tests python3 experiments/tag-waste/measure.py [ORIGIN_SETTING...]

The second figure leaves out the first 30 s.
"""

import random
import socket
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from regressions.support.cluster import Cluster

IMAGE_SIZE = 256 << 20
DOWNLOADS_PER_SECOND = 3
PHASE_SECONDS = 30


def download_image(cluster: Cluster, index: int) -> int:
    generator = random.Random(index)
    is_aborted = generator.random() < 2 / 3
    rate = generator.uniform(1e6, 5e6) if is_aborted else 60e6
    expected_length = rate * generator.uniform(3, 12) if is_aborted else IMAGE_SIZE
    context = ssl.create_default_context(cafile=cluster.ca_certificate)
    address, source = (
        ("127.0.0.1", cluster.edges[0]["port"]),
        (f"127.1.{index % 200}.1", 0),
    )
    with context.wrap_socket(
        socket.create_connection(address, 30, source), server_hostname="localhost"
    ) as client:
        client.sendall(b"GET /image HTTP/1.1\r\nHost: localhost\r\n\r\n")
        start_time, length = time.monotonic(), 0
        while length < expected_length:
            data = client.recv(1 << 16)
            assert data, f"the download ended after {length} bytes"
            length += len(data)
            time.sleep(max(0, start_time + length / rate - time.monotonic()))
    return length


def run_phase(cluster: Cluster, phase_index: int) -> float:
    tagged_length = cluster.sum_metrics(cluster.origins[0], "origin_tagged_bytes_total")
    count, downloads = DOWNLOADS_PER_SECOND * PHASE_SECONDS, []
    with ThreadPoolExecutor(count) as executor:
        for index in range(count):
            downloads.append(
                executor.submit(download_image, cluster, phase_index * count + index)
            )
            time.sleep(1 / DOWNLOADS_PER_SECOND)
    tagged_length = (
        cluster.sum_metrics(cluster.origins[0], "origin_tagged_bytes_total")
        - tagged_length
    )
    return tagged_length / sum(download.result() for download in downloads)


with Cluster(origin_settings=sys.argv[1:]) as cluster:
    cluster.publish_files({"/image": random.Random(0).randbytes(IMAGE_SIZE // 2) * 2})
    print(*(f"{run_phase(cluster, phase_index):.2f}" for phase_index in range(2)))
