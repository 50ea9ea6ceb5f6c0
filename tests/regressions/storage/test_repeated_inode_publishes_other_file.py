"""PUB-1, PUB-8: `publish --checksum` gives a path the content of another file that has the same inode number.

Trigger: the tree is a stock bindfs mount over two squashfs images, one per architecture, built reproducibly (all times are
SOURCE_DATE_EPOCH). bindfs passes the images' inode numbers on under one device number. The two SHA256SUMS have equal sizes
and a link count of 1. The manual prescribes --checksum for such file systems ("Reads every file").
Expected: each path has its own file's content, or the publish fails.
Got: exit 0, and one architecture's paths have the other's content.

--control publishes the two squashfs mounts without bindfs. Needs root, mksquashfs and bindfs.
"""

import contextlib
import os
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_logged
from regressions.support.consensus import ConsensusCluster

ARCHITECTURES = ("amd64", "arm64")


@pytest.mark.bug("W10")
def test_repeated_inode_publishes_other_file():
    with ConsensusCluster() as cluster, contextlib.ExitStack() as mounts:

        def mount_directory(mount_point, *command):
            mount_point.mkdir(parents=True)
            subprocess.run([*command, mount_point], check=True)
            mounts.callback(subprocess.run, ["umount", "-l", mount_point])

        files = {
            f"/{architecture}/{name}": create_content((architecture, name), size)
            for architecture in ARCHITECTURES
            for name, size in (("SHA256SUMS", 75), ("boot.img", 4 * MIB))
        }
        write_files(cluster.directory / "build", files)
        tree = cluster.directory / "images"
        for architecture in ARCHITECTURES:
            image = cluster.directory / f"{architecture}.squashfs"
            subprocess.run(
                ["mksquashfs", cluster.directory / "build" / architecture, image, "-quiet", "-no-progress"],
                check=True,
                env={**os.environ, "SOURCE_DATE_EPOCH": "1700000000"},
            )
            mount_directory(tree / architecture, "mount", "-o", "loop,ro", image)
        if not IS_CONTROL:
            mount_directory(cluster.directory / "public", "bindfs", "--perms=a+rX", tree)
            tree = cluster.directory / "public"
        require_condition(
            all((tree / path[1:]).read_bytes() == content for path, content in files.items()),
            "the mount has wrong content",
        )
        log_line(
            {
                path: (status.st_dev, status.st_ino, status.st_nlink)
                for path in files
                for status in [(tree / path[1:]).stat()]
            }
        )
        result = run_logged(cluster, "publish", tree, "--checksum")
        sources = {content: path for path, content in files.items()}
        errors = [
            f"{path} has the content of {sources.get(body)}"
            for path in files
            if (body := cluster.fetch_path(path)[1]) != files[path]
        ]
    assert not errors or (result.returncode == 1 and not IS_CONTROL), (
        f"publish --checksum exited {result.returncode}; " + ("; ".join(errors) or "every path is right")
    )
