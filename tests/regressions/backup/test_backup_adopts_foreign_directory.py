"""BAK-2, UPG-3: `backup` takes any directory without a format marker for "an empty or absent directory", and deletes files in it.

Trigger: the directory holds another program's data, among them blobs/staging/upload.
Expected: a refusal, as `export`, `init` and `enroll` give. Got: exit 0, and the file is deleted.
--control names a new subdirectory.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files


@pytest.mark.bug("L28")
def test_backup_adopts_foreign_directory(cluster):
    directory = cluster.directory / "backups"
    write_files(directory, {"blobs/staging/upload": b"other data", "notes.txt": b"notes"})
    exit_code = cluster.run_command("backup", directory / "mirror" if IS_CONTROL else directory).returncode
    has_file = (directory / "blobs/staging/upload").exists()
    assert has_file, (
        f"`backup` exited with {exit_code}; the other program's file is {'intact' if has_file else 'deleted'}"
    )
