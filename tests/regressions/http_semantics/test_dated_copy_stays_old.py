"""P3 (W49, W51): after a confirmed publish, `curl -z FILE` exits 0 with the old version on every run.

`etag`: curl also has `--etag-compare`. With `If-None-Match` the origin sends the date, so curl discards the 200 and
saves the new tag. --via adds a proxy's field, and --proxy puts `splitkey proxy` behind that.
--control leaves out those options.
`same-second`: the new version was modified in the second in which curl downloaded the old one, so the origin answers 304.
--control modifies it a second earlier.
Expected: the new version.
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program, start_splitkey_proxy


@pytest.mark.bug("W49", "same-second", xfail=True, strict=False)
@pytest.mark.bug("W60", "etag")
@pytest.mark.bug("W60", "etag", "--via")
@pytest.mark.bug("W60", "etag", "--via", "--proxy")
def test_dated_copy_stays_old():
    HAS_ETAG = ARGUMENTS[0] == "etag"

    with Cluster() as cluster:
        source, output = cluster.directory / "source", cluster.directory / "SHA256SUMS"
        command = ["curl", "--noproxy", "*", "-fsO", "--cacert", cluster.ca_certificate, "-z", output]
        command += ["--etag-compare", "etag", "--etag-save", "etag"] * (HAS_ETAG and not IS_CONTROL)
        command += ["--header", "Via: 1.1 proxy"] * ("--via" in ARGUMENTS)
        url, modification_time = f"https://localhost:{cluster.edges[0]['port']}/SHA256SUMS", time.time() - 86_400
        if "--proxy" in ARGUMENTS:
            port = start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost")
            url = f"http://127.0.0.1:{port}/SHA256SUMS"
        for content in b"old", b"new":
            write_files(source, {"SHA256SUMS": content})
            os.utime(source / "SHA256SUMS", (modification_time,) * 2)
            run_checked(cluster, "publish", source)
            for _ in range(2):
                require_condition(run_program(*command, url, cwd=cluster.directory).returncode == 0, "curl failed")
                time.sleep(1)
            modification_time = output.stat().st_mtime - (600 if HAS_ETAG else IS_CONTROL)
        content = output.read_bytes()
    assert content == b"new", f"curl exited 0 twice with {content!r}"
