"""Measures a site with a bucket. Run it through scripts/benchmark-bucket; docs/object-storage.md has the figures."""

import argparse
import os
import shutil
import statistics
import subprocess
import tempfile
import time

from regressions.support.bucket import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, BucketCluster, S3Server
from regressions.support.cluster import KIB, MIB, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import BackgroundLoad, open_connection
from regressions.support.waiting import measure_wait_time

BUCKET_DELAY = 0.03
IMPORTS = {"large": (4, 192 * MIB), "medium": (256, 2 * MIB), "small": (20_000, 4 * KIB)}


def measure_import(name):
    """Both programs reach the server directly, and have their default options."""
    file_count, size = IMPORTS[name]
    with S3Server() as server, tempfile.TemporaryDirectory() as directory:
        endpoint = f"http://127.0.0.1:{server.port}"
        for index in range(file_count):
            write_files(directory, {f"{index % 100}/{index}": os.urandom(size)})
        remote = (
            f":s3,provider=Other,endpoint='{endpoint}',access_key_id={ACCESS_KEY_ID},"
            f"secret_access_key={SECRET_ACCESS_KEY}:{BUCKET}/rclone"
        )
        environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
        with BucketCluster(server, origin_settings=[f"store.endpoint={endpoint}"]) as cluster:
            start_time = time.monotonic()
            subprocess.run(["rclone", "copy", "--quiet", "--config=", directory, remote], check=True, env=environment)
            rclone_seconds = time.monotonic() - start_time
            seconds = run_checked(cluster, "publish", directory).duration
    return f"publish {seconds:.2f} s, rclone {rclone_seconds:.2f} s: {rclone_seconds / seconds:.2f} times as fast"


def measure_cold_reads():
    files = {f"small/{index}": os.urandom(4 * KIB) for index in range(100)} | {"image": os.urandom(640 * MIB)}
    with S3Server() as server, BucketCluster(server, origin_settings=["store.cache_size=64MiB"]) as cluster:
        cluster.publish_files(files)
        cluster.proxy.delay = BUCKET_DELAY
        connection, latencies = open_connection(cluster), []
        for name in list(files)[:-1]:
            start_time = time.monotonic()
            connection.request("GET", f"/{name}")
            assert connection.getresponse().read() == files[name]
            latencies.append(time.monotonic() - start_time)
        request_count = cluster.proxy.request_counts["GET"]
        path, url = cluster.directory / "image", f"https://localhost:{cluster.edges[0]['port']}/image"
        command = ["curl", "--silent", "--fail", "--cacert", cluster.ca_certificate, "-w", "%{speed_download}"]
        rate = float(subprocess.run([*command, "-o", path, url], capture_output=True, check=True).stdout)
        assert path.read_bytes() == files["image"]
        ratio = cluster.proxy.response_sizes["GET"] / sum(map(len, files.values()))
    return (
        f"small file: median {statistics.median(latencies) * 1e3:.1f} ms, {request_count / len(latencies):.2f} "
        f"requests; image: {rate / 1e6:.0f} MB/s; {ratio:.2f} bytes from the bucket per byte"
    )


def measure_shared_caches():
    """The requested files fill 85% of the three caches, and a tenth of the corpus fills one."""
    files = {f"/package/{index}": os.urandom(500 * KIB) for index in range(1300)}
    requested = dict(list(files.items())[:330])
    with S3Server() as server, BucketCluster(server, origin_settings=["store.cache_size=64MiB"]) as cluster:
        cluster.publish_files(files)
        cluster.proxy.delay = BUCKET_DELAY
        for _ in range(4):
            cluster.check_files({name[1:]: content for name, content in requested.items()})
            # Only the origins' disks keep anything.
            cluster.kill_node(cluster.edges[0])
            cluster.erase_disk(cluster.edges[0])
            cluster.start_node(cluster.edges[0])
            cluster.restart_origins()
        ratio = cluster.proxy.response_sizes["GET"] / sum(map(len, requested.values()))

        origin = cluster.origins[2]
        load = BackgroundLoad(cluster, cluster.edges, files, range_fraction=0)
        cluster.kill_node(origin)
        shutil.rmtree(origin["data_directory"])
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)

        def has_share():
            counts = [cluster.sum_metrics(origin, "origin_responses_total") for origin in cluster.origins]
            time.sleep(1)
            counts = [
                cluster.sum_metrics(origin, "origin_responses_total") - count
                for origin, count in zip(cluster.origins, counts, strict=True)
            ]
            return counts[2] >= 0.25 * sum(counts) > 0

        seconds = measure_wait_time(has_share, 60)
        outcomes = load.stop_load()[0]
    return f"{ratio:.2f} bytes per distinct byte; an empty origin had its share after {seconds:.1f} s; {outcomes}"


MEASUREMENTS = {f"import-{name}": lambda name=name: measure_import(name) for name in IMPORTS} | {
    "cold-reads": measure_cold_reads,
    "shared-caches": measure_shared_caches,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="scripts/benchmark-bucket")
    parser.add_argument("names", nargs="*", default=list(MEASUREMENTS), help=", ".join(MEASUREMENTS))
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    for name in arguments.names:
        for _ in range(arguments.rounds):
            print(f"{name}: {MEASUREMENTS[name]()}", flush=True)
