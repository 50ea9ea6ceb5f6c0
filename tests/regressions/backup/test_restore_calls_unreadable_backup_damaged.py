"""BAK-4, BAK-5: `restore` says that an intact backup is damaged if the origin's user cannot read `pages-N/`.

`backup` runs as root and `restore` as the origin's user, so the operator grants that user read access. The next scheduled
`backup` sets `pages-N/` back to mode 0700.
Expected: the restore works, or names the path that it cannot read. Got: `"catalog" is damaged`, with the advice to
replace it from the running site, which no longer exists.
--unreadable-pages and --unreadable-content withdraw that access from one part, which the error must then name.
--replaced-pages has `backup --verify` create a page store under umask 077, whose files only root could read (B920).
--control grants the access after the last backup.
"""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import BINARY
from regressions.support.commands import run_checked

USER_ID = 7400


def grant_read_access(directory):
    subprocess.run(["chgrp", "-R", str(USER_ID), directory], check=True)
    subprocess.run(["chmod", "-R", "g+rX", directory], check=True)


@pytest.mark.bug("B639")
@pytest.mark.bug("B639", "--unreadable-pages")
@pytest.mark.bug("B639", "--unreadable-content")
@pytest.mark.bug("B920", "--replaced-pages")
def test_restore_calls_unreadable_backup_damaged(cluster):
    with tempfile.TemporaryDirectory() as root_name:
        root = Path(root_name)
        root.chmod(0o755)
        backup_directory, config_directory = root / "backup", root / "origin"
        run_checked(cluster, "backup", backup_directory)
        grant_read_access(backup_directory)
        cluster.publish_files({"later": bytes(777)})
        run_checked(cluster, "backup", backup_directory)
        if "--replaced-pages" in ARGUMENTS:
            (backup_directory / "catalog").write_bytes(b"damaged")
            previous_umask = os.umask(0o077)
            run_checked(cluster, "backup", "--verify", backup_directory)
            os.umask(previous_umask)
        patterns = {"--unreadable-pages": "pages-1", "--unreadable-content": "blobs/??/*-777"}
        unreadable_paths = [next(backup_directory.glob(patterns[name])) for name in ARGUMENTS if name in patterns]
        for path in unreadable_paths:
            path.chmod(0o700)
        if IS_CONTROL:
            unreadable_paths = []
            grant_read_access(backup_directory)
        run_checked(cluster, "enroll", cluster.origins[0]["name"], "--role", "origin", "--output", config_directory)
        config = config_directory / "origin.toml"
        config.write_text(config.read_text().replace('"/var/', f'"{config_directory}/'))
        subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", config_directory], check=True)
        result = subprocess.run(
            [shutil.copy(BINARY, root), "restore", "--replace-site", "--config", config, backup_directory],
            user=USER_ID,
            group=USER_ID,
            extra_groups=[],
            check=False,
            capture_output=True,
            text=True,
        )
    log_line(result.returncode, result.stderr)
    assert "damaged" not in result.stderr, f"`restore` exited with {result.returncode}: {result.stderr.strip()}"
    assert result.returncode == len(unreadable_paths) and all(str(path) in result.stderr for path in unreadable_paths)
