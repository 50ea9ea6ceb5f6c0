"""A file system that defers its write errors, as NFS does."""

import contextlib
import subprocess
from pathlib import Path

from regressions.support.case import require_condition
from regressions.support.waiting import wait_until


@contextlib.contextmanager
def mount_quota_file_system(backing_directory, mount_point, quota_size):
    """Shows `backing_directory` at `mount_point`, where bytes beyond `quota_size` of a file are lost."""
    program, source = mount_point.with_name("quota_file_system"), Path(__file__).with_suffix(".c")
    subprocess.run(
        ["cc", "-D_FILE_OFFSET_BITS=64", f"-DQUOTA={quota_size}", source, "-lfuse3", "-o", program], check=True
    )
    with subprocess.Popen([program, "-f", "-s", mount_point], cwd=backing_directory) as process:
        try:
            require_condition(wait_until(mount_point.is_mount, 30), "the FUSE file system did not mount")
            yield
        finally:
            process.terminate()
