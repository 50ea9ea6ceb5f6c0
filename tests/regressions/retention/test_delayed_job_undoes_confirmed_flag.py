"""PUB-3: a job with --if-generation never undoes a later publish.

Trigger: a job at /debian with `--immutable /debian/pool` waits for a paused edge's prefetch. Meanwhile, a publish at /, whose source
lacks that archive, confirms `--mutable /debian/pool` without changes.
Expected: the job exits with 3. Got: 0, and clients may cache the files for a year.

--control gives the later publish the archive's files too.
"""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked


@pytest.mark.bug("B48")
def test_delayed_job_undoes_confirmed_flag():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        root_source, job_source = cluster.directory / "initial", cluster.directory / "job"
        archive_source = (root_source if IS_CONTROL else cluster.directory) / "debian"
        write_files(archive_source, {"pool/old": b"old"})
        write_files(job_source, {"pool/new": b"new"})
        output = run_checked(cluster, "publish", archive_source, "--prefix", "/debian").stdout
        options = ["--prefix=/debian", "--immutable=/debian/pool", "--prefetch", "--prefetch-timeout=5s"]
        options += ["--if-generation", re.search(r"generation (\d+)", output)[1]]
        for pid in cluster.list_pids(cluster.edges[0]):
            os.kill(pid, signal.SIGSTOP)
        job = executor.submit(cluster.run_command, "publish", job_source, *options)
        time.sleep(1.5)
        output = run_checked(cluster, "publish", root_source, "--mutable=/debian/pool").stdout
        require_condition(
            ": 0 paths written, 0 removed" in output and not job.done(), f"no overlap, or changes: {output}"
        )
        result = job.result()
    assert result.returncode == 3, f"the job exited with {result.returncode}, expected 3"
