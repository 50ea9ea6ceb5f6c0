"""BAK-3: if `backup` is the first to need a file that no origin has, it saves nothing.

Trigger: one blob file vanishes from the only origin's disk, and `backup` runs before a request or an audit (every 10 min) notices.
Expected: it "saves the rest, names the file and exits with 1".
Got: after 20 s, "the backup ... was not updated". It has no catalog, so `restore` finds no backup.
--control requests the file first.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import erase_origins
from regressions.support.http_client import fetch_path


@pytest.mark.bug("L12")
def test_backup_saves_nothing_after_unnoticed_loss():
    with Cluster() as cluster:
        directory = cluster.directory / "backup"
        cluster.publish_files({"image.iso": create_content("image", 3 * MIB)})
        time.sleep(2)
        next(Path(cluster.origins[0]["data_directory"]).glob(f"blobs/??/*-{3 * MIB}")).unlink()
        if IS_CONTROL:
            fetch_path(cluster, "/image.iso")
        backup = cluster.run_command("backup", directory)
        log_line(backup.output)
        erase_origins(cluster)
        restoration = cluster.run_command(
            "restore", "--replace-site", directory, "--accept-data-loss", config=cluster.origins[0]["config"]
        )
    assert restoration.returncode == 0, (
        f"`backup` exited with {backup.returncode}, and `restore --accept-data-loss` then with {restoration.returncode}"
    )
