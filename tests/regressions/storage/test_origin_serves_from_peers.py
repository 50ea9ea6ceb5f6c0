"""REP-12: an origin serves the files that it lacks from the other origins, in every mode.

Trigger: the edge and the commands reach only an origin whose blob disk is full. Each mode reads files of its own, so that
no cache has them. Got: status 503, and `export` and `backup` failed.
`--old-peers` runs release 0.5.0 on the other origins. `--corrupt-peer` flips a bit in each file of one of them, which is full too.
`--stop-peer` pauses one of them. `--control` leaves room on the disk.
"""

import asyncio
import http.client
import signal
from pathlib import Path

import pytest

from regressions.support.blob_disks import make_origin_full, mount_blob_disk
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, KIB, MIB, create_content, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import flip_bit, get_blob_path
from regressions.support.http_client import create_passthrough_context, fetch_path, fetch_paths
from regressions.support.programs import start_splitkey_proxy

SIZES = [0, 1, 100 * KIB, 256 * KIB, MIB + 1, 2 * MIB, 9 * MIB + 7]


def create_files(mode, sizes):
    return {f"/{mode}/{index}": create_content(f"{mode}{index}", size) for index, size in enumerate(sizes)}


@pytest.mark.bug("H107")
@pytest.mark.bug("H107", "--old-peers")
@pytest.mark.bug("H107", "--corrupt-peer")
@pytest.mark.bug("H107", "--stop-peer")
def test_origin_serves_from_peers():
    modes = {mode: create_files(mode, SIZES) for mode in ("split", "passthrough", "digest", "copied")}
    modes |= {"small": create_files("small", [3000] * 300), "range": create_files("range", [9 * MIB])}
    files = {path: content for group in modes.values() for path, content in group.items()}
    binary = get_release_binary("SPLITKEY_0_5") if "--old-peers" in ARGUMENTS else BINARY
    with ConsensusCluster(3, 1, binary=binary) as cluster:
        (*peers, origin), (edge,) = cluster.origins, cluster.edges
        install_binary(cluster, BINARY)
        if "--corrupt-peer" in ARGUMENTS:
            peer_directory = mount_blob_disk(cluster, peers[0], 100 * MIB)
        if IS_CONTROL:
            mount_blob_disk(cluster, origin, 200 * MIB)
        else:
            make_origin_full(cluster, origin)
        cluster.attach_edge(edge, [origin])
        cluster.publish_files(files)
        if "--corrupt-peer" in ARGUMENTS:
            with pytest.raises(OSError, match="No space"):
                (peer_directory / "filler").write_bytes(bytes(100 * MIB))
            for content in (content for content in files.values() if len(content) > MIB):
                flip_bit(get_blob_path(peers[0], content), len(content) // 2)
        if "--stop-peer" in ARGUMENTS:
            cluster.signal_node(peers[0], signal.SIGSTOP)
        require_condition(cluster.fetch_until_answered("/hello.txt", 30)[0] == 200, "the site does not serve")

        small_paths = list(modes["small"])
        assert set(asyncio.run(fetch_paths(cluster, edge, files, small_paths))) == {"ok"}
        status, _, body = fetch_path(cluster, "/range/0", {"Range": "bytes=4000001-7000000"})
        assert (status, body == files["/range/0"][4000001:7000001]) == (206, True)
        port = start_splitkey_proxy(cluster, f"https://localhost:{edge['port']}", "--edge", edge["https_address"])
        for path, content in modes["digest"].items():
            client = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
            client.request("GET", path)
            response = client.getresponse()
            assert (response.status, response.read() == content) == (200, True), path
        for mode, context in [("split", cluster.tls_context), ("passthrough", create_passthrough_context(cluster))]:
            cluster.tls_context = context
            for path, content in modes[mode].items():
                status, _, body = fetch_path(cluster, path)
                assert (status, body == content) == (200, True), path

        config, export, backup = cluster.create_admin_config([origin]), *(cluster.directory / name for name in "eb")
        for command, directory in [("export", export), ("backup", backup)]:
            result = cluster.run_command(command, directory, config=config)
            assert result.returncode == 0, result.output
        assert [path for path, content in files.items() if Path(f"{export}{path}").read_bytes() != content] == []
        assert "copied 0 B" in run_checked(cluster, "backup", backup, "--verify", config=config).output
        is_stored = get_blob_path(origin, files["/range/0"]).exists()
        require_condition(is_stored == IS_CONTROL, f"whether the origin has stored a file: {is_stored}")
