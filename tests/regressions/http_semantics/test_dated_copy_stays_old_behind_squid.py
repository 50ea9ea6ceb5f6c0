"""P3 (W49): behind a squid with default settings, `curl -z FILE` exits 0 with the old version on every run.

Trigger: the new version's modification time precedes curl's download of the old one, as on a lagging mirror. squid sends
its entry's date in place of curl's, so the response has `Last-Modified`. There is no entity tag and no other client.
Expected: version 2. Release 0.3.0 fails too. With --control, squid stores nothing.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program, run_squid


@pytest.mark.bug("W73", xfail=True, strict=False)
def test_dated_copy_stays_old_behind_squid():
    with Cluster() as cluster, run_squid(cluster, "cache deny all" * IS_CONTROL) as port:
        source = cluster.directory / "source"
        command = ["curl", "-fsO", "-z", "SHA256SUMS", "--noproxy", "", "--proxy", f"http://127.0.0.1:{port}"]
        command.append(f"http://localhost:{cluster.edges[0]['port']}/SHA256SUMS")
        for version in 1, 2:
            write_files(source, {"SHA256SUMS": b"version %d" % version})
            os.utime(source / "SHA256SUMS", (time.time() - (3 - version) * 3600,) * 2)
            run_checked(cluster, "publish", source)
            for _ in range(3):
                require_condition(run_program(*command, cwd=cluster.directory).returncode == 0, "curl failed")
        content = (cluster.directory / "SHA256SUMS").read_bytes()
    assert content == b"version 2", f"three runs after the publish exited 0 with {content}"
