"""PUB-3, PUB-4: a publish without changes conflicts exactly with changes to the paths that it has compared.

A job with --if-generation waits for a paused edge's prefetch. Meanwhile, a publish at / confirms that it has nothing to change.

--symlink: that publish has compared the symlink /current, which once was an archive. The job changes it.
  Expected: exit 3. Got: exit 0, and the confirmed publish is undone. --control never publishes /current as an archive.
--wildcard: that publish has --exclude '/debian/**'. The job adds a file to /debian.
  Expected: exit 0. Got: exit 3. --control uses --exclude /debian.
--directory: that publish has --exclude '/empty/**' and an empty directory there. The job replaces that with a file.
  Expected: exit 3, because the directory itself was compared.
--immutable: that publish has --exclude /debian. The job adds /debian/v2 with --immutable.
  Expected: exit 0. Got: exit 3. --control leaves out --immutable.
"""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked


@pytest.mark.bug("H84", "--immutable")
@pytest.mark.bug("H84", "--wildcard")
@pytest.mark.bug("H84", "--directory")
@pytest.mark.bug("L42", "--symlink")
def test_confirmation_has_wrong_scope():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        unchanged_source, changed_source = cluster.directory / "unchanged", cluster.directory / "changed"
        write_files(unchanged_source, {"hello.txt": b"hello\n"})
        write_files(changed_source, {"v2/package": b"new"})
        if "--symlink" in ARGUMENTS:
            if not IS_CONTROL:
                cluster.publish_files({"package": b"old"}, "--prefix", "/current")
                run_checked(cluster, "remove", "/current")
            (unchanged_source / "current").symlink_to("hello.txt")
            (changed_source / "current").symlink_to("debian/v2")
            (changed_source / "debian").mkdir()
            (changed_source / "v2").rename(changed_source / "debian/v2")
            run_checked(cluster, "publish", unchanged_source, "--delete")
            unchanged_options, changed_options, expected_exit_code = [], [], 3
        elif "--directory" in ARGUMENTS:
            (unchanged_source / "empty").mkdir()
            (changed_source / "empty").write_bytes(b"file")
            run_checked(cluster, "publish", unchanged_source)
            unchanged_options, expected_exit_code = ["--exclude", "/empty/**"], 3
            changed_options = ["--delete", "--exclude", "+ /empty", "--exclude", "/*"]
        else:
            pattern = "/debian/**" if "--wildcard" in ARGUMENTS and not IS_CONTROL else "/debian"
            unchanged_options, changed_options = ["--delete", "--exclude", pattern], ["--prefix", "/debian"]
            if "--immutable" in ARGUMENTS and not IS_CONTROL:
                changed_options += ["--immutable", "/debian/v2"]
            expected_exit_code = 0
        output = cluster.publish_files({"InRelease": b"old"}, "--prefix", "/debian").stdout
        changed_options += ["--if-generation", re.search(r"generation (\d+)", output)[1]]
        changed_options += ["--prefetch", "--prefetch-timeout", "5s"]
        for pid in cluster.list_pids(cluster.edges[0]):
            os.kill(pid, signal.SIGSTOP)
        job = executor.submit(cluster.run_command, "publish", changed_source, *changed_options)
        time.sleep(1.5)
        output = run_checked(cluster, "publish", unchanged_source, *unchanged_options).stdout
        require_condition(
            ": 0 paths written, 0 removed" in output and not job.done(), f"no overlap, or changes: {output}"
        )
        result = job.result()
    assert result.returncode == expected_exit_code, (
        f"the job exited with {result.returncode}, expected {expected_exit_code}: {result.stdout.strip()}"
    )
