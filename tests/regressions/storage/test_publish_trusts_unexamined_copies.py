"""PUB-1, PUB-20: exit code 0 means that a majority of the voters has each file, also an unchanged one.

Trigger: the files and packs of a published tree vanish on every origin, and nothing notices. The tree is published again.
Got: exit code 0 without an upload. `--minority` leaves the copies of the origin that the publisher uses.
`--old-publisher` runs release 0.5.0's command, and `--old-peers` its other origins. `--control` deletes nothing.

In the second test, the upload of a lost file fails with one origin stopped and one full, and the publish is repeated.
"""

import os
from pathlib import Path

import pytest

from regressions.support.blob_disks import mount_blob_disk
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, KIB, MIB, create_content, get_release_binary, write_files
from regressions.support.commands import install_binary, run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


def list_packs(origin):
    return list(Path(origin["data_directory"]).glob("blobs/packs/*"))


def has_content(origin, content):
    return get_blob_path(origin, content).exists() or any(content in path.read_bytes() for path in list_packs(origin))


@pytest.mark.bug("L55")
@pytest.mark.bug("L55", "--minority")
@pytest.mark.bug("L55", "--old-publisher")
@pytest.mark.bug("L55", "--old-peers")
def test_publish_trusts_unexamined_copies():
    files = {f"small/{index}": create_content(index, KIB) for index in range(100)}
    files |= {"a/b/large": create_content("large", 30 * MIB), "medium": create_content("medium", MIB)}
    binary = get_release_binary("SPLITKEY_0_5") if "--old-peers" in ARGUMENTS else BINARY
    with ConsensusCluster(3, 1, binary=binary) as cluster:
        first, *others = cluster.origins
        if "--old-peers" in ARGUMENTS:
            install_binary(cluster, BINARY)
            cluster.kill_node(first)
            cluster.start_node(first)
            cluster.wait_until_ready(first)

        def count_copies():
            return min(sum(has_content(origin, content) for origin in cluster.origins) for content in files.values())

        source, config = cluster.directory / "source", cluster.create_admin_config([first])
        write_files(source, files)
        run_checked(cluster, "publish", source, "--prefix", "/archive", config=config)
        require_condition(wait_until(lambda: count_copies() == 3, 30), "an origin lacks a file")
        for origin in [] if IS_CONTROL else others if "--minority" in ARGUMENTS else cluster.origins:
            for path in list_packs(origin):
                os.truncate(path, 0)
            for content in files.values():
                get_blob_path(origin, content).unlink(missing_ok=True)
        if "--old-publisher" in ARGUMENTS:
            install_binary(cluster, get_release_binary("SPLITKEY_0_5"))
        output = run_checked(cluster, "publish", source, "--prefix", "/archive", config=config).output
        for origin in cluster.origins:
            cluster.kill_node(origin)
        assert count_copies() >= 2, output


@pytest.mark.bug("L55")
def test_rerun_trusts_silent_origin():
    content = create_content("file", 4 * MIB)
    with ConsensusCluster(3, 1) as cluster:
        first, full_origin, stopped_origin = cluster.origins
        filler = mount_blob_disk(cluster, full_origin, 32 * MIB) / "filler"
        source, config = cluster.directory / "source", cluster.create_admin_config([first])
        write_files(source, {"file": content})
        run_checked(cluster, "publish", source, config=config)
        paths = [get_blob_path(origin, content) for origin in cluster.origins]
        require_condition(wait_until(lambda: all(map(Path.exists, paths)), 30), "an origin lacks the file")
        cluster.kill_node(stopped_origin)
        for path in [] if IS_CONTROL else paths:
            path.unlink()
        filler.write_bytes(bytes(27 * MIB))
        for attempt in range(2):
            result = cluster.run_command("publish", source, "--timeout", "3s", config=config)
            assert result.returncode == (0 if IS_CONTROL else 1), f"attempt {attempt}: {result.output}"
            require_condition(paths[0].exists(), "the upload has left no copy")
        filler.unlink()
        run_checked(cluster, "publish", source, config=config)
        assert paths[1].exists()
