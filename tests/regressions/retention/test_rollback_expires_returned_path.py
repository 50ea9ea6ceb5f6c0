"""`rollback --delete-after 3days` removes a file of the newer tree within seconds (PUB-11).

publishing.md: "`--delete-after` keeps the files that the newer index names."
Trigger: the target generation had set the file to expire, and the newer tree has it again. The rollback restores that
expiry time, so apt, which ignores the older index, gets 404. With `--control`, the target generation lacks the file.
Release 0.3.0 does the same.
"""

import asyncio
import re
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.http_client import fetch_paths

PACKAGE_PATH = "/debian/pool/a_1.deb"
PREFIX = ("--prefix", "/debian")


def create_tree(version):
    return {"Packages": f"pool/a_{version}.deb".encode(), f"pool/a_{version}.deb": b"version %d" % version}


@pytest.mark.bug("L62")
def test_rollback_expires_returned_path(cluster):
    deletion = ["--delete"] if IS_CONTROL else ["--delete-after", "30s"]
    cluster.publish_files(create_tree(1), *PREFIX)
    start_time = time.monotonic()
    output = cluster.publish_files(create_tree(2), *PREFIX, *deletion).stdout
    cluster.publish_files(create_tree(1), *PREFIX, *deletion)
    generation = re.search(r"generation (\d+)", output)[1]
    result = cluster.run_command("rollback", generation, *PREFIX, "--delete-after", "3days", "--hold")
    require_condition(result.returncode == 0, result.output)
    require_condition(time.monotonic() - start_time < 28, "the rollback ended after the expiry time")
    print(cluster.run_command("ls", "-R", "/debian").stdout)
    time.sleep(35)
    outcomes = asyncio.run(fetch_paths(cluster, cluster.edges[0], {PACKAGE_PATH: b"version 1"}, [PACKAGE_PATH]))
    assert outcomes == {"ok": 1}, f"{PACKAGE_PATH}, 35 s after rollback --delete-after 3days: {outcomes}"
