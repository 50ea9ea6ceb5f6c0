"""Prints the fill that aborted downloads of cold images cause. Needs PYTHONPATH=tests."""

import socket
import time

from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload

files = {f"/{index}.iso": create_content(index, MIB) * 160 for index in range(3)}
with Cluster() as cluster:
    edge = cluster.edges[0]
    cluster.publish_files(files)
    for path, content in files.items():
        previous_length = cluster.sum_metrics(edge, "fill_received_bytes")
        download = SlowDownload(cluster, edge, path, content, 1_000_000)
        time.sleep(10)
        socket.socket.shutdown(download.socket, socket.SHUT_RDWR)
        download.finish_download()
        time.sleep(2)
        filled_length = (
            cluster.sum_metrics(edge, "fill_received_bytes") - previous_length
        )
        print(
            f"read {download.offset / MIB:.1f} MiB, filled {filled_length / MIB:.1f} MiB"
        )
