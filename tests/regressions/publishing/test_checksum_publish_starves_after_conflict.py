"""PUB-2, PUB-22: after a lost race, `publish --checksum` reads every file again, so it loses every race.

Trigger: hashing the tree takes longer than the interval of a job that publishes below its prefix.
Expected, and release 0.3.0: the second attempt reuses the hashes of the first, and commits. Got: exit 3.
--no-cache uses no `--checksum`, but a cache directory that cannot be written, as under `ProtectHome=`.
--control runs no other job.
"""

import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_logged


@pytest.mark.bug("H42")
def test_checksum_publish_starves_after_conflict():
    with Cluster() as cluster:
        cluster.environment["RAYON_NUM_THREADS"] = "1"
        source_directory = cluster.directory / "source"
        write_files(source_directory, {"index": b"first"})
        for index in range(600):
            with open(source_directory / f"{index}.iso", "wb") as file:
                file.truncate(16 << 20)
        arguments = [source_directory, "--prefix", "/mirror", "--exclude", "/status"]
        run_logged(cluster, "publish", *arguments)
        write_files(source_directory, {"index": b"second"})
        time.sleep(5)  # The hash cache takes only files that have been unchanged for 3 s.
        if "--no-cache" in ARGUMENTS:
            cluster.environment["XDG_CACHE_HOME"] = str(source_directory / "index")
        else:
            arguments.append("--checksum")
        stop_event = threading.Event()

        def publish_status():
            while not IS_CONTROL and not stop_event.wait(1):
                cluster.publish_files({"time": str(time.time()).encode()}, "--prefix", "/mirror/status")

        thread = threading.Thread(target=publish_status)
        thread.start()
        result = run_logged(cluster, "publish", *arguments)
        stop_event.set()
        thread.join()
    assert result.returncode == 0, f"`publish` exited with {result.returncode} after {result.duration} s"
