"""Measures one origin with 100 million paths and 10 million distinct files, whose content is in a SeaweedFS bucket.

    SPLITKEY=target/release/splitkey PYTHONPATH=tests python3 experiments/catalog-store/large_site.py DISK_DIRECTORY

It needs root, 22 GB in DISK_DIRECTORY, 8 GB in TMPDIR, which should be a tmpfs, and about an hour. The environment
variable PATHS_PER_ARCHIVE scales all of that, and the catalog's cache.
"""

import bisect
import concurrent.futures
import contextlib
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.cluster import signal_node, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import open_connection

ARCHIVE_COUNT, ARCHIVES_PER_VERSION = 100, 10
PATHS_PER_ARCHIVE = int(os.environ.get("PATHS_PER_ARCHIVE", "1000000"))
CACHE_SETTING = (
    f"consensus.catalog_cache_size={2048 * PATHS_PER_ARCHIVE // 1_000_000}MiB"
)


def format_path(index):
    source = index // 20
    return f"pool/{source // 2000:02}/source-{source:05}/libexample-package-{index:09}_1.2.3-4_amd64.deb"


def import_site(cluster, source):
    publish_archive = lambda archive: run_checked(
        cluster,
        "publish",
        source,
        "--prefix",
        f"/archive-{archive:03}",
        "--timeout",
        "300s",
        timeout=1500,
    )
    for first_archive in range(0, ARCHIVE_COUNT, ARCHIVES_PER_VERSION):
        version = first_archive // ARCHIVES_PER_VERSION
        write_files(
            source,
            {
                format_path(index): b"%d %d\n" % (version, index)
                for index in range(PATHS_PER_ARCHIVE)
            },
        )
        publish_archive(first_archive)
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(
                pool.map(
                    publish_archive,
                    range(first_archive + 1, first_archive + ARCHIVES_PER_VERSION),
                )
            )


def read_counter(pid, file_name, counter_name):
    return int(
        re.search(
            rf"^{counter_name}:\s+(\d+)",
            Path(f"/proc/{pid}/{file_name}").read_text(),
            re.MULTILINE,
        )[1]
    )


def describe_memory(cluster):
    [pid] = cluster.list_pids(cluster.origins[0])
    current, peak = (
        read_counter(pid, "status", name) / (1 << 20) for name in ("RssAnon", "VmHWM")
    )
    return f"memory {current:.2f} GiB, peak {peak:.2f} GiB"


def describe_values(values):
    values = sorted(values)
    p99 = values[(len(values) - 1) * 99 // 100]
    return f"mean {statistics.mean(values):.3g}, p50 {statistics.median(values):.3g}, p99 {p99:.3g}, max {values[-1]:.3g}"


def look_up_random_path(connection, archive_count):
    """A conditional request needs no content."""
    path = f"/archive-{random.randrange(archive_count):03}/{format_path(random.randrange(PATHS_PER_ARCHIVE))}"
    connection.request("GET", path, headers={"If-None-Match": "*"})
    response = connection.getresponse()
    response.read()
    return response.status


@contextlib.contextmanager
def move_to_disk(cluster: BucketCluster, image_path: Path) -> Iterator[str]:
    """Gives the origin an ext4 file system of its own, whose reads bypass the host's cache. Yields the device."""
    [origin] = cluster.origins
    directory = origin["data_directory"]
    cluster.kill_node(origin)
    subprocess.run(["mkfs.ext4", "-q", "-d", directory, image_path, "40G"], check=True)
    device = subprocess.check_output(
        ["losetup", "--direct-io=on", "--find", "--show", image_path], text=True
    ).strip()
    image_path.unlink()
    try:
        subprocess.run(["mount", device, directory], check=True)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        yield device
    finally:
        cluster.kill_node(origin)
        subprocess.run(["umount", directory], check=False)
        subprocess.run(["losetup", "--detach", device], check=True)


def measure_restart(cluster, device, archive_count=ARCHIVE_COUNT):
    """Simulates a power loss: the shutdown of the file system flushes neither data nor journal."""
    [origin] = cluster.origins
    directory = origin["data_directory"]
    signal_node(cluster, origin, signal.SIGSTOP)
    subprocess.run(["xfs_io", "-x", "-c", "shutdown", directory], check=True)
    cluster.kill_node(origin)
    subprocess.run(["umount", directory], check=True)
    subprocess.run(["mount", device, directory], check=True)
    start_time = time.monotonic()
    cluster.start_node(origin)
    while True:
        try:
            if look_up_random_path(open_connection(cluster), archive_count) == 304:
                break
        except OSError:
            time.sleep(0.02)
    seconds = time.monotonic() - start_time
    ready_seconds = seconds + cluster.wait_until_ready(origin, 600)
    print(
        f"restart: first response after {seconds:.2f} s, ready after {ready_seconds:.2f} s",
        flush=True,
    )


def measure_lookups(cluster, lookup_count):
    """Counts the origin's waits for the disk during each lookup."""
    [pid], path = cluster.list_pids(cluster.origins[0]), cluster.directory / "perf.data"
    profiler = subprocess.Popen(
        f"perf record -q -k monotonic -e context-switches -c 1 -g -p {pid} -o {path}".split()
    )
    time.sleep(2)
    connection, start_times = open_connection(cluster), []
    for _ in range(lookup_count):
        start_times.append(time.monotonic())
        if look_up_random_path(connection, ARCHIVE_COUNT) != 304:
            raise RuntimeError("a published path did not get status 304")
    end_time, read_counts = time.monotonic(), [0] * lookup_count
    profiler.send_signal(signal.SIGINT)
    profiler.wait()
    for event in subprocess.check_output(
        ["perf", "script", "-i", path, "-F", "time,ip,sym"], text=True
    ).split("\n\n"):
        if (
            "io_schedule" in event
            and start_times[0] <= (wait_time := float(event.split(":")[0])) <= end_time
        ):
            read_counts[bisect.bisect(start_times, wait_time) - 1] += 1
    print(
        f"{lookup_count} lookups: disk reads {describe_values(read_counts)}; {describe_memory(cluster)}",
        flush=True,
    )


def measure_change_lists(cluster, list_count, archive_count=ARCHIVE_COUNT):
    """Each list replaces 100 files, all over one archive, with new content. Returns the last list's files."""
    durations = []
    for _ in range(list_count):
        with tempfile.TemporaryDirectory() as directory:
            paths = [
                format_path(index)
                for index in random.sample(range(PATHS_PER_ARCHIVE), 100)
            ]
            files = {path: os.urandom(16) for path in paths}
            write_files(f"{directory}/source", files)
            Path(directory, "list").write_text("\n".join(paths))
            prefix = f"/archive-{random.randrange(archive_count):03}"
            arguments = (
                f"{directory}/source",
                "--prefix",
                prefix,
                "--files-from",
                f"{directory}/list",
            )
            durations.append(run_checked(cluster, "publish", *arguments).duration)
    print(
        f"{list_count} lists of 100 changes: seconds {describe_values(durations)}",
        flush=True,
    )
    return {f"{prefix[1:]}/{path}": content for path, content in files.items()}


if __name__ == "__main__":
    with S3Server() as server, tempfile.TemporaryDirectory() as source:
        site = BucketCluster(
            server, 1, 1, ["publishing.audit_interval=100h", CACHE_SETTING]
        )
        site.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.port}"
        with site, move_to_disk(site, Path(sys.argv[1], "origin.ext4")) as disk:
            import_site(site, source)
            print(f"import: {describe_memory(site)}")
            for _ in range(5):
                confirmed_files = measure_change_lists(site, 30)
                measure_restart(site, disk)
                site.check_files(confirmed_files)
            time.sleep(30)
            for count in (1000, 5000, 30_000, 5000):
                measure_lookups(site, count)
