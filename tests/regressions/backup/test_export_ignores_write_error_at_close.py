"""PUB-21: `export` exits 0 with a truncated file if the write error arrives at close.

NFS, CIFS and FUSE file systems buffer writes, and report ENOSPC or EDQUOT from close(2) or fsync(2). `export` checks neither.
Trigger: the output is on a FUSE file system that behaves so, with 1 MiB of quota for a 4 MiB file.
Expected: a nonzero exit code, as from cp. Got: exit 0, "exported 2 files", and under 1 MiB of image.iso, with the right date.

--control has enough quota. Needs root, /dev/fuse, a C compiler and libfuse3-dev.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_logged
from regressions.support.programs import run_program
from regressions.support.quota_file_system import mount_quota_file_system


@pytest.mark.bug("W3")
def test_export_ignores_write_error_at_close(cluster):
    content = create_content(1, 4 * MIB)
    cluster.publish_files({"image.iso": content})
    backing_directory, mount_point = cluster.directory / "backing", cluster.directory / "mount"
    backing_directory.mkdir(), mount_point.mkdir()
    (cluster.directory / "local.iso").write_bytes(content)
    with mount_quota_file_system(backing_directory, mount_point, (64 if IS_CONTROL else 1) * MIB):
        log_line("cp: exit", run_program("cp", cluster.directory / "local.iso", mount_point / "cp.iso").returncode)
        result = run_logged(cluster, "export", mount_point)
    exported_path = backing_directory / "image.iso"
    exported = exported_path.read_bytes() if exported_path.exists() else b""
    assert exported == content or (result.returncode != 0 and not IS_CONTROL), (
        f"export exited {result.returncode}; image.iso has {len(exported)} of {len(content)} bytes"
    )
