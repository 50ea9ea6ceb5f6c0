"""REP-2, PUB-19: a transient read error makes a sole origin delete a pack of published files.

Trigger: some other file has been taken down. During an audit, which takes 4 s as in a large store, reads of a pack fail with EIO
(strace). Expected: the files are served once reads succeed again. Got: the pack was deleted before the audit had recorded its
files as missing. `--control` runs strace without the error.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.disks import get_blob_path, read_live_file
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


@pytest.mark.bug("L81")
def test_transient_read_error_deletes_pack():
    files = {f"/{index}": create_content(index, 1000) for index in range(100)}
    # The scrub of a large store would seldom be reading this pack.
    with Cluster(origin_settings=("publishing.audit_interval=1s", "publishing.scrub_rate=0")) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({"withdrawn": b"withdrawn"})
        run_checked(cluster, "takedown", "/withdrawn")
        cluster.publish_files(files)
        packs = Path(origin["data_directory"]).glob("blobs/packs/*")
        [pack] = [path for path in packs if files["/0"] in read_live_file(path)]
        trace_path, shard_directory = cluster.directory / "trace", get_blob_path(origin, b"hello\n").parent
        options = ["-f", "-qq", "-o", trace_path, f"-P{pack}", f"-P{shard_directory}"]
        options += ["-e", "inject=getdents64:delay_enter=2s"]
        options += [] if IS_CONTROL else ["-e", "inject=read,pread64,preadv2:error=EIO"]
        tracer = subprocess.Popen(["strace", *options, "-p", str(cluster.list_pids(origin)[0])])
        cluster.children.append(tracer)

        def has_finished_audit():
            """Listing a directory takes two calls, and follows the listing of the packs."""
            trace = trace_path.read_text() if trace_path.exists() else ""
            return trace.partition("read(")[2].count("DELAYED") >= 4

        require_condition(wait_until(has_finished_audit, 60), "no audit has read the pack and the directory")
        tracer.terminate()
        tracer.wait()
        assert pack.exists(), "the only copy of 100 published files was deleted"
        expected = [(200, content) for content in files.values()]
        assert wait_until(lambda: fetch_responses(cluster, list(files)) == expected, 30, 0.5)
