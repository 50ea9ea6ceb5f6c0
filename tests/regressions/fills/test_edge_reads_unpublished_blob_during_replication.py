"""SEC-9: an edge can read a file that was only uploaded, while origins replicate it.

Trigger: a publish without `--prefetch` uploads small files and an image at 100 Mbit/s (tc on loopback), and is killed before its
commit. Meanwhile a client with this cluster's edge credential requests one of the files by hash and size.
Expected: 404, because the blob is in no generation and no response or prefetch pins it.
Got: 200 with the content, because the pin of a transfer between origins counts too.

--control uses one origin, so nothing is replicated. Needs root and tc. All settings are defaults.
"""

import os
import subprocess
import time
from pathlib import Path

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.disks import read_live_file
from regressions.support.fill_client import FillConnection
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("X15")
def test_edge_reads_unpublished_blob_during_replication():
    with Cluster(origin_count=1 if IS_CONTROL else 3) as cluster:
        files = {f"advisory-{index}.txt": create_content(index, 30_000) for index in range(300)}
        write_files(cluster.directory / "release", files | {"image.iso": b""})
        os.truncate(cluster.directory / "release/image.iso", 500 * MIB)
        subprocess.run(
            ["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "100mbit", "burst", "256kb", "latency", "20ms"],
            check=True,
        )
        publish = subprocess.Popen(
            [cluster.program, "publish", "--config", cluster.admin_config, cluster.directory / "release"],
            env=cluster.environment,
        )
        cluster.children.append(publish)

        def is_readable(content):
            results = []
            for origin in cluster.origins:
                connection = FillConnection(cluster.edges[0], origin)
                with connection.socket:
                    connection.request_segments(blake3.blake3(content).digest(), len(content), [0])
                    results.append(connection.is_response_content())
            return any(results)

        def is_replicated():
            directories = [Path(origin["data_directory"]) for origin in cluster.origins]
            packs = [path for directory in directories for path in directory.glob("blobs/packs/*")]
            return sum(files["advisory-0.txt"] in read_live_file(path) for path in packs) > len(cluster.origins) // 2

        # The copies compete with the image for the link, so the requests continue until a majority has the file.
        has_leaked = measure_wait_time(lambda: is_readable(files["advisory-0.txt"]), 25, 0.1) is not None
        deadline = time.monotonic() + 200
        while not has_leaked and not is_replicated() and time.monotonic() < deadline:
            has_leaked = measure_wait_time(lambda: is_readable(files["advisory-0.txt"]), 1, 0.1) is not None
        require_condition(is_readable(b"hello\n"), "a published file is not readable")
        require_condition(has_leaked or is_replicated(), "the file was not copied to a majority of the origins")
        require_condition(publish.poll() is None, "the publish is still uploading")
        publish.kill()
        require_condition(fetch_responses(cluster, ["/advisory-0.txt"])[0][0] == 404, "the file was never published")
        assert not has_leaked, f"the edge has read the unpublished file: {has_leaked}"
