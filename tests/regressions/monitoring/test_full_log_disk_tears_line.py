"""OPS-7: a full log disk leaves half a line, to which the first line after the recovery is joined.

Trigger: the outcome log's file system is full for a few seconds under load.
Expected: whole "lines are dropped and counted", so that each line of the log is one JSON object.
Got: one line is not JSON, and it holds the record of a response that was not counted as dropped.
With --control, the file system does not fill.
"""

import contextlib
import json
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import KIB, MIB, Cluster
from regressions.support.http_client import BackgroundLoad


@pytest.mark.bug("B18")
def test_full_log_disk_tears_line():
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "logs", directory], check=True)
        stack.callback(subprocess.run, ["umount", directory])
        log_path, filler_path = Path(directory, "outcomes.log"), Path(directory, "filler")
        with Cluster(origin_settings=[f'access_log.outcome_path="{log_path}"']) as cluster:
            filler_path.write_bytes(bytes(0 if IS_CONTROL else MIB - 16 * KIB))
            load = BackgroundLoad(cluster, cluster.edges, {"/hello.txt": b"hello\n"}, interval=0.05, range_fraction=0)
            time.sleep(4)
            filler_path.unlink()
            time.sleep(2)
            log_line(load.stop_load())
            time.sleep(2)
        lines, malformed_count = log_path.read_text().splitlines(), 0
    for line in lines:
        try:
            json.loads(line)
        except ValueError:
            malformed_count += 1
            print(line)
    assert malformed_count == 0, f"{malformed_count} of {len(lines)} lines are not JSON"
