"""P3: after a confirmed publish, a client gets the new version or a refusal.

Trigger: as in W49, the copy has the time of its download, which follows the new version's modification time. The first
argument selects the client.
Expected: the new version. Got, also with release 0.3.0: the client discards the 200 by its date, and exits 0.

--slow dates the copy like a download that ended 10 minutes after the publish.
--control gives the copy the old version's date.
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_text_program

CURL = "curl --noproxy '*' -fsS --cacert {ca} -z SHA256SUMS -O {url} "
COMMANDS = {
    "curl-accept": CURL + "-A mirror-sync/1.0 -H 'Accept: text/plain'",
    "curl-compressed": CURL + "-H 'User-Agent: mirror-sync/1.0' -H 'Accept: text/plain' --compressed",
    "wget": "wget --no-proxy --ca-certificate {ca} -N --no-use-server-timestamps {url}",
}


@pytest.mark.bug("W51", "curl-accept")
@pytest.mark.bug("W51", "curl-compressed")
@pytest.mark.bug("W51", "wget")
@pytest.mark.bug("W51", "curl-accept", "--slow")
def test_copy_with_download_time_stays_old(cluster):
    source, output = cluster.directory / "source", cluster.directory / "SHA256SUMS"
    url = f"https://localhost:{cluster.edges[0]['port']}/SHA256SUMS"
    command = COMMANDS[ARGUMENTS[0]].format(ca=cluster.ca_certificate, url=url)
    for content, age_seconds in (b"old", 86_400), (b"new", 600):
        write_files(source, {"SHA256SUMS": content})
        os.utime(source / "SHA256SUMS", (time.time() - age_seconds,) * 2)
        run_checked(cluster, "publish", source)
        result = run_text_program("sh", "-c", command, cwd=cluster.directory)
        require_condition(result.returncode == 0, result.stdout)
        if IS_CONTROL:
            os.utime(output, (time.time() - age_seconds,) * 2)
        elif "--slow" in ARGUMENTS:
            os.utime(output, (time.time() + 600,) * 2)
    content = output.read_bytes()
    assert content == b"new", f"the client exited 0 with {content!r}"
