"""REP-12 (H90): removals commit on a full disk.

Trigger: one origin of three has a full blob disk, so a confirmed file is on the two others. One of those goes down. A
publish that adds a copy of that file fails, as it should. The copy and another file are then deleted from the source.
Expected: `publish --delete` removes the other file.
Got: it exits with 1 and the file stays public. The full origin has recorded the confirmed blob as a repeated upload.
`--control` leaves the failed publish out.
"""

import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, get_option, require_condition
from regressions.support.cluster import KIB, MIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("H116")
def test_failed_copy_blocks_deletion():
    content = create_content("file", get_option("--kibibytes", 20) * KIB)
    with ConsensusCluster(3, 1) as cluster:
        full, _, stopped = cluster.origins
        store_path, source = Path(full["data_directory"]) / "blobs", cluster.directory / "source"
        cluster.kill_node(full)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", store_path], check=True)
        cluster.start_node(full)
        cluster.wait_until_ready(full)
        (store_path / "filler").write_bytes(bytes(30 * MIB))
        write_files(source, {"hello.txt": b"hello\n", "file": content, "obsolete": b"obsolete"})
        run_checked(cluster, "publish", source)
        cluster.kill_node(stopped)
        time.sleep(3)
        if not IS_CONTROL:
            write_files(source, {"copy": content})
            result = cluster.run_command("publish", source, "--timeout", "3s")
            require_condition(result.returncode == 1, f"the publish did not fail: {result.output}")
            (source / "copy").unlink()
        (source / "obsolete").unlink()
        result = cluster.run_command("publish", source, "--delete", "--timeout", "5s")
        status = cluster.fetch_until_answered("/obsolete", 20)[0]
        subprocess.run(["umount", "-l", store_path], check=True)
    assert status == 404, f"/obsolete gets {status}; exit code {result.returncode}: {result.output!r}"
