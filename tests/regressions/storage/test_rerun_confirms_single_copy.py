"""PUB-1, REP-3: exit code 0 means that the files are on a majority of the voters, so one lost disk loses none.

Trigger: a publish must upload a file again (here after `takedown --lift`) while the blob disks of two of three origins
are full. It fails, as it should, and is run again. The first origin's disk is then replaced.
Bug: the second run exits with 0 although only the first origin has the file, which is lost with that disk.
`--lost` deletes every copy instead of the takedown.
`--old-publisher` and `--old-origins` (the full ones) run release 0.5.0. `--control` frees the disks before the second run.

The bug was found with an earlier release in the place of 0.5.0.
"""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import blake3
import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, write_files
from regressions.support.commands import start_origins
from regressions.support.disks import get_blob_path
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("L38")
@pytest.mark.bug("L38", "--lost")
@pytest.mark.bug("L38", "--old-publisher")
@pytest.mark.bug("L38", "--lost", "--old-publisher")
@pytest.mark.bug("L38", "--old-origins")
def test_rerun_confirms_single_copy():
    content = create_content("file", 4 * MIB)
    old_binary = Path(os.environ["SPLITKEY_0_5"])
    initial_binary = old_binary if "--old-origins" in ARGUMENTS else BINARY
    with Cluster(3, 1, binary=initial_binary) as cluster, contextlib.ExitStack() as mounts:
        first, *others = cluster.origins
        fillers = [Path(origin["data_directory"]) / "blobs/filler" for origin in others]
        for origin, filler in zip(others, fillers, strict=True):
            cluster.kill_node(origin)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", filler.parent], check=True)
            mounts.callback(subprocess.run, ["umount", "-l", filler.parent])
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        head, first_table, *_ = Path(cluster.admin_config).read_text().split("[[origins]]")
        Path(cluster.admin_config).write_text(f"{head}[[origins]]{first_table}")  # As for a publisher near that origin.
        source = cluster.directory / "source"
        write_files(source, {"file": content})

        def list_holders():
            return [origin["name"] for origin in cluster.origins if get_blob_path(origin, content).exists()]

        def require_success(*arguments):
            result = cluster.run_command(*arguments)
            require_condition(result.returncode == 0, result.output)

        def free_disks():
            for filler in fillers:
                filler.unlink(missing_ok=True)

        def select_binary(binary):
            cluster.program.unlink()
            cluster.program.symlink_to(binary)

        select_binary(BINARY)
        require_success("publish", source)
        if "--lost" in ARGUMENTS:
            require_condition(
                measure_wait_time(lambda: len(list_holders()) == 3, 30, interval=0.02) is not None,
                "an origin lacks the blob",
            )
            for origin in cluster.origins:
                cluster.kill_node(origin)
            for origin in cluster.origins:
                get_blob_path(origin, content).unlink()
            start_origins(cluster)
        else:
            require_success("takedown", "/file")
            require_condition(
                measure_wait_time(lambda: not list_holders(), 30, interval=0.02) is not None, "the blob was not deleted"
            )
            require_success("takedown", "--lift", blake3.blake3(content).hexdigest())
        for filler in fillers:
            filler.write_bytes(bytes(30 * MIB))
        select_binary(old_binary if "--old-publisher" in ARGUMENTS else BINARY)
        result = cluster.run_command("publish", source, "--timeout", "3s")
        require_condition(result.returncode == 1, f"the first run did not fail: {result.output}")
        if IS_CONTROL:
            free_disks()
        time.sleep(12)
        result = cluster.run_command("publish", source, "--timeout", "3s")
        holders = list_holders()
        if result.returncode:
            assert not IS_CONTROL, f"the second run failed: {result.output}"
            return
        select_binary(BINARY)
        cluster.kill_node(first)
        shutil.rmtree(first["data_directory"])
        Path(first["data_directory"]).mkdir()
        free_disks()
        cluster.start_node(first)
        cluster.wait_until_ready(first)
        [(status, body)] = fetch_responses(cluster, ["/file"])
        assert body == content, f"exit code 0 with copies on {holders}; without the first disk, /file is {status}"
