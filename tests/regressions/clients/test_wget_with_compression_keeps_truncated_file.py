"""P4, W32: `wget -N --user-agent=Mozilla/5.0 --compression=auto` exits 0 with a truncated file on every later run
if it was cut in the second that Last-Modified names. It sends `Accept-Encoding: gzip`, so it is not recognized.

Expected: the whole file or a failure. Got: 304 and exit 0. --control omits `--compression`.
"""

import os
import re
import time
from email.utils import parsedate_to_datetime

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W40")
def test_wget_with_compression_keeps_truncated_file(cluster):
    content, proxy = create_content(1, 2 * MIB), TruncatingProxy(cluster.edges[0]["port"])
    url, path = f"https://localhost:{proxy.port}/image", cluster.directory / "image"
    command = [
        "wget",
        "-N",
        "--user-agent=Mozilla/5.0",
        "--tries=1",
        "--ca-certificate",
        cluster.ca_certificate,
        url,
    ]
    command += [] if IS_CONTROL else ["--compression=auto"]
    for _ in range(5):
        path.unlink(missing_ok=True)
        generation = re.search(
            r"generation (\d+)",
            cluster.publish_files({"image": content, "counter": os.urandom(8)}).output,
            re.IGNORECASE,
        )[1]
        cluster.publish_files({"image": b"faulty"})
        result = cluster.run_command("rollback", generation)
        require_condition(result.returncode == 0, result.output)
        date = run_program(
            "curl",
            "-sI",
            "-o",
            "/dev/null",
            "-w",
            "%header{last-modified}",
            "--cacert",
            cluster.ca_certificate,
            url,
        ).output
        last_modified = parsedate_to_datetime(date).timestamp()
        time.sleep(max(0, last_modified + 0.05 - time.time()))
        proxy.schedule_cuts(MIB)
        require_condition(run_program(*command, cwd=cluster.directory).returncode == 4, "the first run was not cut")
        if int(path.stat().st_mtime) == last_modified:
            break
    else:
        require_condition(False, "no cut fell into the second of Last-Modified")
    time.sleep(2)
    result = run_program(*command, cwd=cluster.directory)
    saved = path.read_bytes()
    assert result.returncode != 0 or saved == content, (
        f"wget -N exited {result.returncode} with {len(saved)} of {len(content)} bytes"
    )
