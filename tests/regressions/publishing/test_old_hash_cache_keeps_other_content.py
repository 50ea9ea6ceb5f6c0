"""PUB-1, PUB-8: the wrong hashes of W10 survive the upgrade in the hash cache, so a path keeps another file's content.

Trigger: release 0.3.0 has published a bindfs mount over two tmpfs mounts whose files have equal inode numbers, sizes and times.
It stored one file's hash for both paths. This release reads the same `hashes-v1-*` file, and no upgrade step says to delete it.
Expected: the first publish with this release gives each path its own content.
Got: exit 0 with "0 paths written", at every run.

--control deletes the hash cache at the upgrade. Needs root and bindfs.
"""

import contextlib
import os
import shutil
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster, create_content, get_release_binary, write_files
from regressions.support.commands import run_checked, upgrade_stopped_site
from regressions.support.http_client import fetch_path

ARCHITECTURES = ("amd64", "arm64")
SOURCE_DATE_EPOCH = 1_700_000_000


@pytest.mark.bug("W45")
def test_old_hash_cache_keeps_other_content():
    with Cluster(binary=get_release_binary("SPLITKEY_0_3")) as cluster, contextlib.ExitStack() as mounts:

        def mount_directory(mount_point, *command):
            mount_point.mkdir(parents=True)
            subprocess.run([*command, mount_point], check=True)
            mounts.callback(subprocess.run, ["umount", "-l", mount_point])

        def list_wrong_paths():
            return [path for path, content in files.items() if fetch_path(cluster, path)[2] != content]

        volumes, tree = cluster.directory / "volumes", cluster.directory / "public"
        files = {f"/{architecture}/SHA256SUMS": create_content(architecture, 75) for architecture in ARCHITECTURES}
        for architecture in ARCHITECTURES:
            mount_directory(volumes / architecture, "mount", "-t", "tmpfs", "tmpfs")
        write_files(volumes, files)
        for path in files:
            os.utime(volumes / path[1:], (SOURCE_DATE_EPOCH, SOURCE_DATE_EPOCH))
        mount_directory(tree, "bindfs", "--ctime-from-mtime", volumes)
        run_checked(cluster, "publish", tree)
        require_condition(list_wrong_paths(), "release 0.3.0 published the right content")

        upgrade_stopped_site(cluster, BINARY)
        if IS_CONTROL:
            shutil.rmtree(cluster.environment["XDG_CACHE_HOME"])
        result = run_checked(cluster, "publish", tree)
        wrong_paths = list_wrong_paths()
    assert not wrong_paths, f"paths with another file's content: {wrong_paths}; {result.output}"
