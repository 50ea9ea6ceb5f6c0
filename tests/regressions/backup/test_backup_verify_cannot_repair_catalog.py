"""BAK-2: `backup --verify` does not repair a damaged `catalog` file, and no later backup to that directory works.

Trigger: one byte of the backup's `catalog` changes on disk. The site is healthy.
Expected: `backup --verify` replaces it, or its error names the step that does.
Got: every run exits 1 with only '"catalog" is damaged', and `restore` refuses the directory too.
--control damages a blob instead.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import erase_origins, run_checked


@pytest.mark.bug("B16")
def test_backup_verify_cannot_repair_catalog():
    with Cluster() as cluster:
        directory = cluster.directory / "backup"
        run_checked(cluster, "backup", directory)
        path = next(directory.glob("blobs/??/*")) if IS_CONTROL else directory / "catalog"
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        verification = cluster.run_command("backup", directory, "--verify")
        log_line("backup --verify:", verification.returncode, verification.output)
        erase_origins(cluster)
        restoration = cluster.run_command("restore", "--replace-site", directory, config=cluster.origins[0]["config"])
    has_advice = verification.returncode != 0 and not verification.output.endswith("is damaged")
    assert restoration.returncode == 0 or has_advice, (
        f"`backup --verify` exited with {verification.returncode}, and `restore` then with {restoration.returncode}"
    )
