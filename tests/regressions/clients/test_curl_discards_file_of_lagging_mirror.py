"""P3: after a confirmed publish, a client gets the new version or a refusal.

Trigger: upstream changed a file 10 minutes before the mirror publishes it with that modification time. In between, a client
fetched the old version with `curl -z FILE -o FILE`, so its copy is dated after the new version's Last-Modified.
Expected: the new version. Got: the origin answers 200, curl discards that by its date, and exits 0 with the old version.

--control gives the new version the time of its publish. --nginx runs the same steps against nginx.
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.programs import run_nginx, run_text_program


@pytest.mark.bug("W49")
def test_curl_discards_file_of_lagging_mirror():
    with Cluster() as cluster, run_nginx(cluster, f"root {cluster.directory}/source;") as (nginx_port, _):
        source, output = cluster.directory / "source", cluster.directory / "SHA256SUMS"
        url = f"https://localhost:{nginx_port if '--nginx' in ARGUMENTS else cluster.edges[0]['port']}/SHA256SUMS"
        for content, age_seconds in (b"old", 86_400), (b"new", 0 if IS_CONTROL else 600):
            time.sleep(2)
            write_files(source, {"SHA256SUMS": content})
            os.utime(source / "SHA256SUMS", (time.time() - age_seconds,) * 2)
            require_condition(cluster.run_command("publish", source).returncode == 0, "publish failed")
            options = ["--noproxy", "*", "-fsS", "--cacert", cluster.ca_certificate]
            result = run_text_program("curl", *options, "-z", output, "-o", output, url)
        content = output.read_bytes()
    assert bool(result.returncode) or content == b"new", f"curl exited {result.returncode} with {content!r}"
