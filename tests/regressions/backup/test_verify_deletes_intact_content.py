"""BAK-2: `backup --verify` deletes intact content after one transient read error, before it has a replacement.

Trigger: one EIO on the backup's disk (strace injects it, as a soft NFS mount would), while no origin has the file any more.
Expected: the backup keeps the last copy. Got: it is deleted, and `restore` refuses.
--interrupt: the origins have the file, and the run is killed at its first download instead.
--control injects no error.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import crash_and_start_origins, erase_origins, run_checked


@pytest.mark.bug("L26")
def test_verify_deletes_intact_content():
    content = create_content("image", 3 * MIB)

    def find_blob(directory):
        return next(path for path in Path(directory).glob("blobs/*/*") if path.stat().st_size >= len(content))

    with Cluster() as cluster:
        directory, is_interrupted = cluster.directory / "backup", "--interrupt" in ARGUMENTS
        cluster.publish_files({"image": content})
        run_checked(cluster, "backup", directory)
        blob_path = find_blob(directory)
        if not is_interrupted:
            find_blob(cluster.origins[0]["data_directory"]).unlink()
            crash_and_start_origins(cluster)
        faults = [] if IS_CONTROL else ["-e", "inject=pread64,preadv2,read:error=EIO:when=1"]
        if is_interrupted:
            faults += ["-e", "inject=unlink,unlinkat:signal=TERM"]
        result = subprocess.run(
            [
                "strace",
                "-f",
                "-o",
                "/dev/null",
                "-P",
                blob_path,
                *faults,
                cluster.program,
                "backup",
                "--config",
                cluster.admin_config,
                "--timeout",
                "2s",
                "--verify",
                directory,
            ],
            check=False,
            capture_output=True,
            text=True,
            env=cluster.environment,
        )
        log_line(result.returncode, result.stdout, result.stderr)
        erase_origins(cluster)
        result = cluster.run_command("restore", "--replace-site", directory, config=cluster.origins[0]["config"])
    assert result.returncode == 0, f"`restore` exited with {result.returncode}: {result.output.splitlines()[0]}"
