"""P3: after a confirmed publish, a client gets the new version or a refusal.

Trigger: as in W49, but curl has another User-Agent. Its copy is dated after the new version's modification time.
Expected: the new version. Got: `curl -z` discards the 200 by its date, and exits 0 with the old version.

--control keeps curl's own User-Agent.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_text_program


@pytest.mark.bug("W51")
def test_renamed_curl_discards_new_version():
    with Cluster() as cluster:
        source, output = cluster.directory / "source", cluster.directory / "SHA256SUMS"
        options = ["--noproxy", "*", "-fsS", "--cacert", cluster.ca_certificate, "-z", output, "-o", output]
        if not IS_CONTROL:
            options += ["--user-agent", "mirror-sync/1.0"]
        for content, age_seconds in (b"old", 86_400), (b"new", 600):
            write_files(source, {"SHA256SUMS": content})
            os.utime(source / "SHA256SUMS", (time.time() - age_seconds,) * 2)
            run_checked(cluster, "publish", source)
            result = run_text_program("curl", *options, f"https://localhost:{cluster.edges[0]['port']}/SHA256SUMS")
        content = output.read_bytes()
    assert bool(result.returncode) or content == b"new", f"curl exited {result.returncode} with {content!r}"
