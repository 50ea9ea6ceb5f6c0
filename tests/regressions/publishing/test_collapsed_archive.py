"""PUB-3: a publish without changes conflicts with a delayed job that changes a path which it has compared.

The source exceeds one batch, so the scan collapses the subtree of an unchanged inner archive. That archive was recorded
as uncompared, and the job undid the confirmed publish with exit code 0. --control has a small source.
"""

import json
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import signal_node, write_files
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("L261")
def test_archive_in_a_collapsed_subtree_counts_as_compared(cluster):
    source, stale = cluster.directory / "source", cluster.directory / "stale"
    write_files(source, {f"large/{index}": b"" for index in range(1 if IS_CONTROL else 66_000)})
    write_files(source, {"a/b/c/inner/file": b"current"})
    write_files(stale, {"file": b"stale"})
    run_checked(cluster, "publish", source)
    generation = json.loads(run_checked(cluster, "archives add", "/a/b/c/inner", "--json").stdout)["generation"]
    options = ["--prefix=/a/b/c/inner", f"--if-generation={generation}", "--prefetch", "--prefetch-timeout=120s"]
    blob_directory = Path(cluster.origins[0]["data_directory"]) / "blobs"
    previous_paths = set(blob_directory.rglob("*"))
    signal_node(cluster, cluster.edges[0], signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        job = executor.submit(cluster.run_command, "publish", stale, *options)
        require_condition(wait_until(lambda: set(blob_directory.rglob("*")) - previous_paths, 60), "no upload")
        output = run_checked(cluster, "publish", source).stdout
        require_condition(": 0 paths written" in output and not job.done(), f"no overlap, or changes: {output}")
        signal_node(cluster, cluster.edges[0], signal.SIGCONT)
    assert job.result().returncode == 3, job.result().output
