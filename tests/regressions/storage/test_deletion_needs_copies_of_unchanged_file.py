"""REP-11, REP-12, PUB-5: the rest continue with a minority stopped, and removals commit on a full disk.

Trigger: one of three origins has a full blob disk, so it lacks a file that the other two have confirmed. One of those
is stopped. A publish with `--delete` then only removes a file.
Bug: it exits with 1 because it cannot copy the unchanged file to the full origin, and the removed file stays public.
`--through-full` publishes through the full origin. `--control` stops no origin.
"""

import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("H90")
@pytest.mark.bug("H90", "--through-full")
def test_deletion_needs_copies_of_unchanged_file():
    with Cluster(3, 1) as cluster:
        _, stopped_origin, full_origin = cluster.origins
        cluster.kill_node(full_origin)
        blob_directory = Path(full_origin["data_directory"]) / "blobs"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", blob_directory], check=True)
        cluster.start_node(full_origin)
        cluster.wait_until_ready(full_origin)
        source = cluster.directory / "source"
        write_files(
            source, {"large": create_content("large", 6 * MIB), "withdrawn": b"withdrawn", "hello.txt": b"hello\n"}
        )
        result = cluster.run_command("publish", source)
        require_condition(result.returncode == 0, result.output)
        time.sleep(5)
        if not IS_CONTROL:
            cluster.kill_node(stopped_origin)
        time.sleep(3)
        head, *tables = Path(cluster.admin_config).read_text().split("[[origins]]")
        table = tables[2 if "--through-full" in ARGUMENTS else 0]
        Path(cluster.admin_config).write_text(f"{head}[[origins]]{table}")  # As for a publisher near that origin.
        (source / "withdrawn").unlink()
        result = cluster.run_command("publish", source, "--delete")
        [(status, _)] = fetch_responses(cluster, ["/withdrawn"])
        assert (result.returncode, status) == (0, 404), (
            f"exit code {result.returncode} after {result.duration} s; /withdrawn is {status}; {result.output!r}"
        )
