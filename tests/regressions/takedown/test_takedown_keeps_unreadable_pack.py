"""PUB-15: taken-down content stays in an origin's unreadable pack while that origin lacks another file.

Trigger: every read of a sole origin's pack of 100 files fails with EIO (strace). One of the files is taken down.
Expected: the origin deletes the content. Got: the pack stays whole, because it may have the last copies of the other files.
--transient ends the errors after the takedown. The content must then be deleted before an audit, and the other files served.
--control runs strace without the error.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content, start_wrapped_node
from regressions.support.commands import run_checked
from regressions.support.disks import read_live_file
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import measure_wait_time

TIMEOUT = 20


@pytest.mark.bug("U8", xfail=True, strict=False)
@pytest.mark.bug("U8", "--transient")
def test_takedown_keeps_unreadable_pack():
    files = {f"/{index}.key": create_content(index, 1000) for index in range(100)}

    with Cluster() as cluster:
        (origin,) = cluster.origins

        def find_packs():
            packs = Path(origin["data_directory"]).glob("blobs/packs/*")
            return [path for path in packs if files["/0.key"] in read_live_file(path)]

        cluster.publish_files(files)
        cluster.kill_node(origin)
        packs = find_packs()
        require_condition(len(packs) == 1, f"/0.key is in {len(packs)} packs, expected 1")
        injection = [] if IS_CONTROL else ["-e", "inject=read,pread64,preadv2:error=EIO"]
        command = ["strace", "-f", "-qq", "-o", "/dev/null", f"-P{packs[0]}", *injection]
        tracer = start_wrapped_node(cluster, origin, command)
        delay = measure_wait_time(lambda: cluster.run_command("history").returncode == 0, 60, 0.5)
        require_condition(delay is not None, "the origin does not answer `history` after 60 s")
        run_checked(cluster, "takedown", "/0.key")
        is_transient = "--transient" in ARGUMENTS
        if is_transient:
            time.sleep(3)
            tracer.kill()
        is_deleted = measure_wait_time(lambda: not find_packs(), TIMEOUT, 0.5) is not None
        if (
            is_transient
            and [body for _, body in fetch_responses(cluster, list(files)[1:9])] != list(files.values())[1:9]
        ):
            pytest.fail("the takedown deleted other files of the pack")
    assert is_deleted, f"the origin deleted the content within {TIMEOUT} s of its takedown: {is_deleted}"
