"""P3 (W60): after a confirmed publish, `curl -z FILE --etag-compare` exits 0 with the old version on every run.

Trigger: the new version was modified in the second in which curl downloaded the old one.
Expected: the new version, since the entity tags differ. Got: a 200 whose `Last-Modified` equals `If-Modified-Since`,
which curl discards. --control modifies the new version a second earlier.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program


@pytest.mark.bug("W62")
def test_tagged_copy_of_same_second(cluster):
    source, output = cluster.directory / "source", cluster.directory / "SHA256SUMS"
    command = ["curl", "--noproxy", "*", "-fsO", "--cacert", cluster.ca_certificate, "-z", output]
    command += ["--etag-compare", "etag", "--etag-save", "etag"]
    url, modification_time = f"https://localhost:{cluster.edges[0]['port']}/SHA256SUMS", time.time() - 86_400
    for content in b"old", b"new":
        write_files(source, {"SHA256SUMS": content})
        os.utime(source / "SHA256SUMS", (modification_time,) * 2)
        run_checked(cluster, "publish", source)
        for _ in range(3):
            require_condition(run_program(*command, url, cwd=cluster.directory).returncode == 0, "curl failed")
            print(output.read_bytes(), (cluster.directory / "etag").read_bytes())
            time.sleep(1)
        modification_time = output.stat().st_mtime - IS_CONTROL
    content = output.read_bytes()
    assert content == b"new", f"curl exited 0 three times with {content!r}"
