"""ARC-3, PUB-4: after a slow scan has lost a conflict, the next attempt reads only the directories that have changed.

The publish is paused in its scan, while other commands change the site. Expected: it does not list an untouched
directory again, and its result is that of a new scan. Got: it listed every directory again, inside its claim.
With --source, another publish of the same directory has confirmed a newer file, which must stay.
"""

import json
import os
import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.cluster import MIB, start_command, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response
from regressions.support.processes import pause_while_reading

PAUSE_SECONDS = 11


@pytest.mark.bug("H618", "--site")
@pytest.mark.bug("H618", "--source")
def test_slow_scan_is_reused(deployed_cluster, tmp_path):
    cluster, source = deployed_cluster, tmp_path / "source"
    # The first batch ends before the last level, whose unchanged subtrees the scan then forgets.
    write_files(source, {f"flat/{index}": b"" for index in range(70_000)})
    write_files(source, {f"deep/{name}/below/file": b"old" for name in ("added", "changed", "removed", "untouched")})
    write_files(source, {"index": b"old", "own/file": b"old"})
    run_checked(cluster, "publish", source, "--prefix=/p")
    write_files(source, {"image": bytes(256 * MIB), "own/file": b"new"})
    publish = start_command(cluster, "publish", source, "--prefix=/p", "--delete")
    pause_while_reading(publish, source / "image")
    cluster.publish_files({"deep/added/below/other": b"other", "deep/changed/below/file": b"other"}, "--prefix=/p")
    run_checked(cluster, "remove", "/p/deep/removed")
    if "--source" in ARGUMENTS:
        write_files(source, {"own/file": b"newest"})
        run_checked(cluster, "publish", source / "own", "--prefix=/p/own")
    time.sleep(PAUSE_SECONDS)
    untouched = source / "deep/untouched/below"
    os.utime(untouched, (1, untouched.stat().st_mtime))
    publish.send_signal(signal.SIGCONT)
    output = publish.communicate(timeout=120)[0]
    was_listed = untouched.stat().st_atime != 1
    assert publish.returncode == 0, output
    changes = run_checked(cluster, "publish", source, "--prefix=/p", "--delete", "--dry-run", "--json").stdout
    require_condition(untouched.stat().st_atime != 1, "the file system records no access times")
    assert json.loads(changes)["changes"] == []
    assert get_response(cluster, "/p/own/file")[2] == (source / "own/file").read_bytes()
    assert was_listed == ("--source" in ARGUMENTS)
