"""REP-12: removals stop committing on full disks once a compaction of the log starts.

Trigger: three origins, default settings, each on a 64 MiB tmpfs in a private mount namespace (needs root). Another file
fills each disk to within 700 KiB. The operator removes paths, which takes the log past 1 MiB. The snapshot fits.

Expected: "Removals commit on a full disk": the log still has 4 MiB allocated ahead.
Got: the rewritten log does not fit, the writer retries only that rewrite, and every `remove` exits 1.

--control leaves no free space at all, so that the snapshot fails and no compaction starts.
"""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster

FREE_SIZE, PATHS = 0 if IS_CONTROL else 700 << 10, [f"/pool/{index:0200}" for index in range(3600)]


@pytest.mark.bug("H17")
def test_log_compaction_blocks_removals_on_full_disk():
    with ConsensusCluster(3, 1) as cluster, contextlib.ExitStack() as mounts:
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins:
            directory = origin["data_directory"]
            shutil.copytree(directory, directory + ".copy")
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", directory])
            shutil.copytree(directory + ".copy", directory, dirs_exist_ok=True)
        cluster.restart_origins()
        # A compaction keeps 32 entries, so the log needs more.
        for version in range(12):
            cluster.publish_files({"file": b"%d" % version})
        cluster.publish_files(dict.fromkeys(PATHS, b"x"))
        time.sleep(1)
        for origin in cluster.origins:
            directory = Path(origin["data_directory"])
            require_condition(
                not (directory / "catalog/snapshot").exists(), "the snapshot was written before the disk was full"
            )
            with open(directory / "other-file", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - FREE_SIZE)

        exit_codes = []
        for start in range(0, 600, 100):
            result = cluster.run_command("remove", *PATHS[start : start + 100])
            exit_codes.append(result.returncode)
            if exit_codes.count(0) + 2 == len(exit_codes):
                break
        log_line(result.output)
        log_status = Path(cluster.origins[0]["data_directory"], "catalog/log").stat()
        assert not any(exit_codes), (
            f"exit codes of remove: {exit_codes}; the log has {log_status.st_size} bytes of {log_status.st_blocks * 512} allocated"
        )
