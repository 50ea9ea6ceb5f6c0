"""Publishes at the maximum rate into three origins, and prints what could grow with the number of commits.

    SPLITKEY=target/release/splitkey PYTHONPATH=tests python3 experiments/catalog-store/sustained_publishing.py --help

Each publish replaces one project's index and one of its packages, so the site's size stays constant.
"""

import argparse
import concurrent.futures
import os
import tempfile
import time
from pathlib import Path

from regressions.support.cluster import MIB, Cluster, write_files
from regressions.support.commands import run_checked

PROJECT_COUNT, FILE_SIZE = 1000, 2000


def list_project_paths(project: int, package: int) -> list[str]:
    return [
        f"simple/project-{project}/index.json",
        f"packages/project-{project}/{package}.whl",
    ]


def publish_paths(cluster: Cluster, archive: int, paths: list[str]) -> None:
    with tempfile.TemporaryDirectory(dir=cluster.directory) as directory:
        write_files(directory, {path: os.urandom(FILE_SIZE) for path in paths})
        run_checked(cluster, "publish", directory, "--prefix", f"/archive-{archive}")


def measure_directory(directory: Path) -> int:
    """Returns MiB."""
    size = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            try:
                size += os.stat(f"{parent}/{name}").st_blocks * 512
            except FileNotFoundError:
                continue
    return size // MIB


def describe_origins(cluster: Cluster) -> str:
    usages = [cluster.get_usage(origin) for origin in cluster.origins]
    origin = cluster.origins[0]
    directory = Path(origin["data_directory"])
    catalog_size = measure_directory(directory / "catalog")
    return (
        f"memory {[usage['anonymous_mib'] for usage in usages]}, "
        f"cached pages {cluster.sum_metrics(origin, 'page_cache_bytes') / MIB:.0f}, "
        f"stored pages {cluster.sum_metrics(origin, 'page_store_bytes') / MIB:.0f}, "
        f"catalog/ {catalog_size}, snapshot {(directory / 'catalog/snapshot').stat().st_size / MIB:.1f}, "
        f"blob-index/ {measure_directory(directory / 'catalog/blob-index')}, "
        f"other files {measure_directory(directory) - catalog_size} MiB; "
        f"{max(usage['thread_count'] for usage in usages)} threads, "
        f"{max(usage['descriptor_count'] for usage in usages)} descriptors"
    )


def run_publishers(cluster: Cluster, options: argparse.Namespace) -> None:
    def publish_release(number: int) -> None:
        project = number % PROJECT_COUNT
        package = number // PROJECT_COUNT % options.packages
        publish_paths(
            cluster, project % options.archives, list_project_paths(project, package)
        )

    def read_cpu_seconds() -> float:
        return sum(
            cluster.get_usage(origin)["cpu_ticks"] for origin in cluster.origins
        ) / os.sysconf("SC_CLK_TCK")

    with concurrent.futures.ThreadPoolExecutor(options.publishers) as pool:
        for end in range(
            options.sample_interval, options.commits + 1, options.sample_interval
        ):
            start_time, cpu_seconds = time.monotonic(), read_cpu_seconds()
            list(pool.map(publish_release, range(end - options.sample_interval, end)))
            rate = options.sample_interval / (time.monotonic() - start_time)
            cost = (
                (read_cpu_seconds() - cpu_seconds)
                / options.sample_interval
                / len(cluster.origins)
            )
            print(
                f"{end} commits: {rate:.0f}/s, {cost * 1e3:.1f} ms of CPU; {describe_origins(cluster)}",
                flush=True,
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--archives", type=int, default=1)
    parser.add_argument(
        "--packages",
        type=int,
        default=4,
        help="paths that each project replaces in turn",
    )
    parser.add_argument("--publishers", type=int, default=6)
    parser.add_argument("--commits", type=int, default=200_000)
    parser.add_argument("--sample-interval", type=int, default=5000, help="in commits")
    parser.add_argument("--origin-set", action="append", default=[])
    arguments = parser.parse_args()
    with Cluster(origin_count=3, origin_settings=arguments.origin_set) as site:
        site.environment |= {"RAYON_NUM_THREADS": "2", "TOKIO_WORKER_THREADS": "2"}
        run_publishers(site, arguments)
