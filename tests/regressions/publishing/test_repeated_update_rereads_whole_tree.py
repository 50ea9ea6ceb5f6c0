"""PUB-8, PUB-29: after one failed run, the manual's recipe for `--itemized-from` reads every byte of the archive.

Trigger: a list has two rsync runs that both update the index, as after any failed rsync or publish. Every file then
counts as listed, and a publish with a list never opens the hash cache.
Expected: unchanged files are found in the cache, as by a full publish. Got: all of them are hashed, twice over.
--control has one rsync run in the list.
"""

import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, start_command, write_files
from regressions.support.commands import run_checked
from regressions.support.disks import create_loop_disk

PACKAGE_COUNT, PACKAGE_SIZE = 16, 8 * MIB
HASH_CACHE_DELAY = 4


def measure_read_bytes(cluster, *arguments):
    publish = start_command(cluster, "publish", *arguments)
    os.waitid(os.P_PID, publish.pid, os.WEXITED | os.WNOWAIT)
    byte_count = int(re.search(r"rchar: (\d+)", Path(f"/proc/{publish.pid}/io").read_text())[1])
    output = publish.communicate()[0]
    require_condition(publish.returncode == 0, output)
    return byte_count


@pytest.mark.bug("B604")
def test_repeated_update_rereads_whole_tree(cluster, tmp_path):
    upstream, source, changes = tmp_path / "upstream", tmp_path / "source", tmp_path / "changes"
    # No hash of a file on tmpfs is cached.
    create_loop_disk(source, 2 * PACKAGE_COUNT * PACKAGE_SIZE)
    command = ["rsync", "-aH", "--delete", "--itemize-changes", f"{upstream}/", source]
    write_files(upstream, {f"pool/{index}.deb": create_content(index, PACKAGE_SIZE) for index in range(PACKAGE_COUNT)})
    write_files(upstream, {"InRelease": b"1"})
    subprocess.check_output(command)
    time.sleep(HASH_CACHE_DELAY)
    run_checked(cluster, "publish", source)
    require_condition(measure_read_bytes(cluster, source) < PACKAGE_SIZE, "a full publish did not use the hash cache")

    with open(changes, "ab") as output:
        for content in [b"22"] if IS_CONTROL else [b"22", b"333"]:
            write_files(upstream, {"InRelease": content})
            subprocess.check_call(command, stdout=output)
    byte_count = measure_read_bytes(cluster, source, "--itemized-from", changes)
    assert byte_count < PACKAGE_SIZE, f"read {byte_count // MIB} MiB of a tree of {PACKAGE_COUNT * PACKAGE_SIZE // MIB}"
