"""P3, PUB-1: a publish exits with 0 and "no changes" although a file's content has changed.

Trigger: a program has the file mapped for writing, and changes a page that is already dirty, on ext4 or on --tmpfs.
With --squashfs, a reproducible image is replaced by its next build, in which the file has the same size and the same fixed time.
Expected: the new content. Got: the old one, on every later run too. --control passes `--checksum`.
"""

import mmap
import subprocess
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.disks import create_loop_disk
from regressions.support.http_client import get_response


def mount_image(directory, content):
    tree, image = directory.with_name("tree"), directory.with_name(f"{content.decode()}.squashfs")
    write_files(tree, {"SHA256SUMS": content})
    subprocess.check_output(["mksquashfs", tree, image, "-all-time", "1700000000", "-processors", "1"])
    subprocess.run(["umount", directory], capture_output=True, check=False)
    subprocess.check_call(["mount", "-o", "loop,ro", image, directory])


@pytest.mark.bug("W609")
@pytest.mark.bug("W609", "--squashfs")
@pytest.mark.bug("W609", "--tmpfs")
def test_hash_cache_keeps_old_content(cluster, tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    if "--squashfs" in ARGUMENTS:
        mount_image(source, b"old")
        run_checked(cluster, "publish", source)
        mount_image(source, b"new")
    else:
        if "--tmpfs" not in ARGUMENTS:
            create_loop_disk(source, 16 << 20)
        write_files(source, {"SHA256SUMS": b"..."})
        with open(source / "SHA256SUMS", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"old"
            time.sleep(4)
            run_checked(cluster, "publish", source)
            mapping[:] = b"new"
            mapping.flush()
    result = run_logged(cluster, "publish", source, *["--checksum"] * IS_CONTROL)
    assert get_response(cluster, "/SHA256SUMS")[2] == (source / "SHA256SUMS").read_bytes() == b"new", result.output
