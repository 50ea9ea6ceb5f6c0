"""Measures one origin with 100 million paths and 10 million distinct files, whose content is in a SeaweedFS bucket.

    SPLITKEY=target/release/splitkey PYTHONPATH=tests python3 experiments/catalog-store/large_site.py DISK_DIRECTORY

It needs 22 GB in DISK_DIRECTORY, 8 GB in TMPDIR, which should be a tmpfs, and about an hour.
"""

import bisect
import concurrent.futures
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import open_connection

ARCHIVE_COUNT, PATHS_PER_ARCHIVE, ARCHIVES_PER_VERSION = 100, 1_000_000, 10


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


def measure_restart(cluster, archive_count=ARCHIVE_COUNT):
    """Kills the origin, and drops its files from the kernel's cache."""
    [origin] = cluster.origins
    cluster.kill_node(origin)
    for path in cluster.list_files(origin, "catalog"):
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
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
    """Each list replaces 100 files, all over one archive, with new content."""
    durations = []
    for _ in range(list_count):
        with tempfile.TemporaryDirectory() as directory:
            paths = [
                format_path(index)
                for index in random.sample(range(PATHS_PER_ARCHIVE), 100)
            ]
            write_files(directory, {f"source/{path}": os.urandom(16) for path in paths})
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


if __name__ == "__main__":
    with S3Server() as server, tempfile.TemporaryDirectory() as source:
        scratch_directory, tempfile.tempdir = tempfile.gettempdir(), sys.argv[1]
        site = BucketCluster(server, 1, 1, ["publishing.audit_interval=100h"])
        site.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.port}"
        tempfile.tempdir = scratch_directory
        with site:
            import_site(site, source)
            print(f"import: {describe_memory(site)}")
            for _ in range(3):
                measure_change_lists(site, 50)
                measure_restart(site)
            time.sleep(30)
            for count in (1000, 5000, 30_000, 5000):
                measure_lookups(site, count)
