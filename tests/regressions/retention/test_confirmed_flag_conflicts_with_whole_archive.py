"""PUB-4: a publish without changes conflicts only with changes to the paths that it has compared.

Trigger: a job at /debian changes /debian/dists/InRelease, and waits for a paused edge's prefetch. Meanwhile, a publish at /
with `--exclude /debian --immutable /debian/pool` confirms that it has nothing to change.
Expected: the job exits with 0. Got: 3, because one option below /debian makes all of /debian count as compared.

--control leaves `--immutable` out of the concurrent publish.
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


@pytest.mark.bug("B54")
def test_confirmed_flag_conflicts_with_whole_archive():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        root_source, job_source = cluster.directory / "initial", cluster.directory / "job"
        cluster.publish_files({"pool/package": b"package", "dists/InRelease": b"old"}, "--prefix=/debian")
        write_files(job_source, {"pool/package": b"package", "dists/InRelease": b"new"})
        root_options = ["--exclude=/debian", "--immutable=/debian/pool"]
        output = run_checked(cluster, "publish", root_source, *root_options).stdout
        options = ["--prefix=/debian", "--prefetch", "--prefetch-timeout=5s"]
        options += ["--if-generation", re.search(r"generation (\d+)", output)[1]]
        for pid in cluster.list_pids(cluster.edges[0]):
            os.kill(pid, signal.SIGSTOP)
        job = executor.submit(cluster.run_command, "publish", job_source, *options)
        time.sleep(1.5)
        output = run_checked(cluster, "publish", root_source, *root_options[: 1 if IS_CONTROL else 2]).stdout
        require_condition(not job.done(), f"the commands did not overlap: {output}")
        result = job.result()
    assert result.returncode == 0, f"after {output.strip()!r}, the job exited with {result.returncode}"
