"""PUB-24, P3: while origins apply the commit of a large publish, every request of the site waits, and then gets 503.

Trigger: no fault. One publish gives 600,000 existing symlinks another target (`--files`: replaces 1,000,000 files, and then
sets them to expire). A client meanwhile requests an unrelated file of another archive.
Expected: no request waits for over 0.7 s, twice the 330 ms that docs/publishing.md gives for a commit of 2 million files.
Got: requests wait for 1 to 2 s, and get 503 (`no_quorum`) from 1.5 s. The wait is linear in the changed paths.
--control publishes the same changes as 60 commands.
"""

import collections
import os
import shutil
import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.http_client import open_connection

USES_FILES = "--files" in ARGUMENTS
DIRECTORY_COUNT, ENTRIES_PER_DIRECTORY = (100 if USES_FILES else 60), 10_000
MAX_LATENCY = 0.7


def write_tree(directory, version):
    shutil.rmtree(directory, ignore_errors=True)
    for directory_index in range(DIRECTORY_COUNT):
        subdirectory = directory / str(directory_index)
        write_files(subdirectory, {"1": b"1", "2": b"2"})
        for index in range(ENTRIES_PER_DIRECTORY):
            if USES_FILES:
                os.link(f"{subdirectory}/{version}", f"{subdirectory}/package-{index}.deb")
            else:
                os.symlink(version, f"{subdirectory}/package-{index}.deb")


def publish_directory(cluster, directory, *arguments):
    result = cluster.run_command("publish", directory, *arguments)
    require_condition(result.returncode == 0, result.output[-500:])


@pytest.mark.manual
@pytest.mark.bug("H631", xfail=True)
@pytest.mark.bug("H631", "--files", xfail=True)
def test_large_commit_stalls_requests():
    statuses, latencies, stop_event = collections.Counter(), [], threading.Event()

    def request_unrelated_file(cluster):
        connection, deadline = open_connection(cluster), time.monotonic() + 300
        while not stop_event.wait(0.02) and time.monotonic() < deadline:
            start_time = time.monotonic()
            connection.request("GET", "/hello.txt")
            response = connection.getresponse()
            response.read()
            statuses[response.status] += 1
            latencies.append(time.monotonic() - start_time)

    with Cluster(origin_count=3, origin_settings=["concentrate_load=true"]) as cluster:
        directory = cluster.directory / "tree"
        write_tree(directory, "1")
        publish_directory(cluster, directory, "--prefix", "/big")
        write_tree(directory, "2")
        thread = threading.Thread(target=request_unrelated_file, args=(cluster,))
        thread.start()
        try:
            if IS_CONTROL:
                for index in range(DIRECTORY_COUNT):
                    publish_directory(cluster, directory / str(index), "--prefix", f"/big/{index}")
            else:
                publish_directory(cluster, directory, "--prefix", "/big")
            if USES_FILES and not IS_CONTROL:
                write_files(cluster.directory / "remainder", {"README": b"moved"})
                options = ("--prefix", "/big", "--delete-after", "3days", "--max-delete", "2000000")
                publish_directory(cluster, cluster.directory / "remainder", *options)
            time.sleep(2)
        finally:
            stop_event.set()
            thread.join()
    print(
        f"outcomes {dict(statuses)}; longest waits in seconds {[round(value, 2) for value in sorted(latencies)[-3:]]}"
    )
    assert statuses.keys() == {200} and max(latencies) < MAX_LATENCY
