"""PUB-15: taken-down content stays in the unreadable pack of an origin that has no room to repair its other files.

Trigger: on one origin of three, whose blob disk is full, every read of a pack of 100 files fails with EIO (strace). One of
the files is taken down. Expected: the origin deletes the pack, because the other two have its files. Got: it stays for good.
--control runs strace without the error.
"""

import pytest

from regressions.support.blob_disks import mount_blob_disk
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, start_wrapped_node
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available
from regressions.support.waiting import wait_until


@pytest.mark.bug("U8")
def test_full_origin_keeps_unreadable_pack():
    files = {f"/{index}.key": create_content(index, 1000) for index in range(100)}
    with Cluster(3, 1) as cluster:
        origin = cluster.origins[2]
        directory = mount_blob_disk(cluster, origin, 10 * MIB)

        def find_packs():
            try:
                return [path for path in directory.glob("packs/*") if files["/0.key"] in path.read_bytes()]
            except FileNotFoundError:
                return find_packs()

        cluster.publish_files(files)
        packs = wait_until(find_packs, 30)
        require_condition(len(packs) == 1, f"/0.key is in {len(packs)} packs, expected 1")
        cluster.kill_node(origin)
        (directory / "filler").write_bytes(bytes(9 * MIB))
        injection = [] if IS_CONTROL else ["-e", "inject=read,pread64,preadv2:error=EIO"]
        command = ["strace", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null", "-e", "trace=read,pread64,preadv2"]
        start_wrapped_node(cluster, origin, [*command, f"-P{packs[0]}", *injection])
        cluster.wait_until_ready(origin)
        run_checked(cluster, "takedown", "/0.key")
        assert wait_until(lambda: not find_packs(), 30, 0.5), "the content is on the origin 30 s after its takedown"
        for path in list(files)[1:9]:
            assert fetch_when_available(cluster, path)[2] == files[path]
