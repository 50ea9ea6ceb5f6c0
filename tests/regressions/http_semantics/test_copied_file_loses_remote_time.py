"""P3 (W60): behind a squid with default settings, `curl -R -z --etag-compare` exits 0 with the old version on every run.

Trigger: the job's first copy is current, but came from `cp` or a checkout, so it has no saved tag and is dated later than the file.
The origin omits `Last-Modified`, so `-R` cannot correct that time. Another client then has squid store the next version,
whose modification time is earlier, and curl discards it and saves its tag.
Expected, as in release 0.3.0: version 2. With --control, the job starts without a copy.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program, run_squid

JOB_OPTIONS = ["-O", "-R", "-z", "SHA256SUMS", "--etag-compare", "etag", "--etag-save", "etag"]


def publish_version(cluster, version):
    source = cluster.directory / "source"
    write_files(source, {"SHA256SUMS": b"version %d" % version})
    os.utime(source / "SHA256SUMS", (time.time() - (3 - version) * 3600,) * 2)
    run_checked(cluster, "publish", source)


def run_curl(cluster, squid_port, *options):
    url = f"http://localhost:{cluster.edges[0]['port']}/SHA256SUMS"
    command = ["curl", "-fs", "--noproxy", "", "--proxy", f"http://127.0.0.1:{squid_port}", *options, url]
    result = run_program(*command, cwd=cluster.directory)
    require_condition(result.returncode == 0, f"curl exited with {result.returncode}")


@pytest.mark.bug("W70")
def test_copied_file_loses_remote_time():
    with Cluster() as cluster, run_squid(cluster) as port:
        publish_version(cluster, 1)
        if not IS_CONTROL:
            write_files(cluster.directory, {"SHA256SUMS": b"version 1"})
        run_curl(cluster, port, *JOB_OPTIONS)
        publish_version(cluster, 2)
        run_curl(cluster, port)
        for _ in range(3):
            run_curl(cluster, port, *JOB_OPTIONS)
        content = (cluster.directory / "SHA256SUMS").read_bytes()
    assert content == b"version 2", f"three runs after the publish exited 0 with {content}"
