"""BAK-3: `backup` omits files that a majority of the origins has, and reports them as "on no origin".

Trigger: one of three origins has a full disk (a tmpfs in this test's own mount namespace, so it needs root), and one
file is lost on all origins. The short `audit_interval` only lets every origin notice that loss first.
Expected: `backup` saves everything but that file.
Got: if it asks the full origin which files are lost, it skips every remaining file that this one origin could not store.
--control gives that origin enough space.
"""

import shutil
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content


@pytest.mark.bug("L12")
def test_backup_omits_files_that_full_origin_lacks():
    with Cluster(origin_count=3, origin_settings=["publishing.audit_interval=2s"]) as cluster:
        origin, backup_directory = cluster.origins[0], cluster.directory / "backup"
        cluster.kill_node(origin)
        subprocess.run(
            [
                "mount",
                "-t",
                "tmpfs",
                "-o",
                "size=400m" if IS_CONTROL else "size=24m",
                "tmpfs",
                origin["data_directory"],
            ],
            check=True,
        )
        try:
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
            cluster.publish_files({f"file-{index}": create_content(index, 5 * MIB + index) for index in range(40)})
            time.sleep(2)
            for node in cluster.origins:
                for path in Path(node["data_directory"]).glob(f"blobs/??/*-{5 * MIB + 7}"):
                    path.unlink()
            time.sleep(8)
            for run_count in range(1, 16):
                shutil.rmtree(backup_directory, ignore_errors=True)
                log_line(cluster.run_command("backup", backup_directory, "--timeout", "5s").output.splitlines()[-1])
                omitted = [
                    index
                    for index in range(40)
                    if index != 7 and not any(backup_directory.glob(f"blobs/??/*-{5 * MIB + index}"))
                ]
                if omitted:
                    break
            for node in cluster.origins[1:]:
                require_condition(
                    all(any(Path(node["data_directory"]).glob(f"blobs/??/*-{5 * MIB + index}")) for index in omitted),
                    f"{node['name']} lacks an omitted file",
                )
        finally:
            cluster.kill_node(origin)
            subprocess.run(["umount", origin["data_directory"]], check=False)
    assert not omitted, f"backup {run_count} omitted {len(omitted)} files that two origins have"
