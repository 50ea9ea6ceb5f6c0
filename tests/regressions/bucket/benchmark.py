"""Measures a site with a bucket. Run it through scripts/benchmark-bucket; docs/object-storage.md has the figures."""

import argparse
import concurrent.futures
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from regressions.support.bucket import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, BucketCluster, S3Server
from regressions.support.cluster import BINARY, KIB, MIB, Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import BackgroundLoad, open_connection
from regressions.support.waiting import measure_wait_time

BUCKET_DELAY = 0.03
IMPORTS = {"large": (4, 192 * MIB), "medium": (256, 2 * MIB), "small": (20_000, 4 * KIB)}
CACHE_SIZE = 128 * MIB
# The kind of `splitkey-load` traffic, its scale, and requests per second.
TRAFFICS = {
    "warm-packages": ("packages", 0.12, 1500),
    "warm-long-tail": ("long-tail", 0.12, 3000),
    "misses": ("long-tail", 1.5, 1000),
}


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


def run_load_generator(*arguments: object) -> None:
    subprocess.run([BINARY.with_name("splitkey-load"), *map(str, arguments)], check=True)


def measure_request_cost(cluster: Cluster, *arguments: object) -> float:
    """Sends the sessions that `arguments` describe. Returns the origins' CPU microseconds for each request."""

    def read_cpu_seconds() -> float:
        return sum(cluster.get_usage(origin)["cpu_ticks"] for origin in cluster.origins) / os.sysconf("SC_CLK_TCK")

    report_path, cpu_seconds = cluster.directory / "report.json", read_cpu_seconds()
    addresses = [edge["https_address"] for edge in cluster.edges]
    run_load_generator("sessions", *addresses, "--cacert", cluster.ca_certificate, "--report", report_path, *arguments)
    report = json.loads(report_path.read_text())
    return 1e6 * (read_cpu_seconds() - cpu_seconds) / (report["complete_responses"] + report["aborted_responses"])


def measure_origin_cpu(name: str) -> str:
    """Sends equal sessions to a site with local blobs and to one with a bucket, at the same time.

    Files that no session requests bring the corpus to ten times each origin's cache, and fill the caches first. The
    origins' memory holds a quarter of a cache, so most content is read from their disks.
    """
    traffic, scale, rate = TRAFFICS[name]
    site_arguments = ("--traffic", traffic, "--scale", scale)
    settings = ["concentrate_load=true", f"tagging.memory_cache_size={CACHE_SIZE // 4}B", "workers=4"]
    with S3Server() as server, tempfile.TemporaryDirectory() as directory:
        run_load_generator("site", directory, *site_arguments)
        requested_size = sum(path.stat().st_size for path in Path(directory).rglob("*") if path.is_file())
        other_count = max(0, 10 * CACHE_SIZE - requested_size + MIB) // (100 * KIB)
        other_files = {f"other/{index}": os.urandom(100 * KIB) for index in range(other_count)}
        write_files(directory, other_files)
        bucket_settings = [f"store.endpoint=http://127.0.0.1:{server.port}", f"store.cache_size={CACHE_SIZE}B"]
        with (
            Cluster(3, 2, settings) as local_cluster,
            BucketCluster(server, 3, 2, settings + bucket_settings) as bucket_cluster,
            concurrent.futures.ThreadPoolExecutor() as pool,
        ):
            clusters = (local_cluster, bucket_cluster)
            for cluster in clusters:
                run_checked(cluster, "publish", directory)
            shutil.rmtree(directory)
            bucket_cluster.check_files(dict(list(other_files.items())[: other_count // 3]))

            def measure_both(seed: int) -> list[float]:
                arguments = (*site_arguments, "--rate", rate, "--duration", "15s", "--seed", seed, "--threads", 4)
                return list(pool.map(lambda cluster: measure_request_cost(cluster, *arguments), clusters))

            def count_bucket_requests() -> float:
                origins = bucket_cluster.origins
                return sum(bucket_cluster.sum_metrics(origin, 'bucket_requests_total.*"get"') for origin in origins)

            measure_both(0)
            request_count = count_bucket_requests()
            costs = [measure_both(seed) for seed in (1, 2, 3)]
            request_count = count_bucket_requests() - request_count
    ratios = ", ".join(f"{bucket:.0f}/{local:.0f} = {bucket / local:.2f}" for local, bucket in costs)
    return (
        f"{requested_size // MIB} MiB requested; origin CPU for a request, bucket/local in µs: {ratios}; "
        f"{request_count:.0f} GET requests to the bucket"
    )


MEASUREMENTS = (
    {f"import-{name}": lambda name=name: measure_import(name) for name in IMPORTS}
    | {"cold-reads": measure_cold_reads, "shared-caches": measure_shared_caches}
    | {name: lambda name=name: measure_origin_cpu(name) for name in TRAFFICS}
)

if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="scripts/benchmark-bucket")
    parser.add_argument("names", nargs="*", default=list(MEASUREMENTS), help=", ".join(MEASUREMENTS))
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    for name in arguments.names:
        for _ in range(arguments.rounds):
            print(f"{name}: {MEASUREMENTS[name]()}", flush=True)
