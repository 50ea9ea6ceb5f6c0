"""PUB-1, PUB-19: an origin of release 0.5.0 continues its audit after an upgrade in place, and deletes new blobs.

Trigger: `restart` replaces 0.5.0 while its audit deletes an expired generation (20 ms for each unlink, by strace), a
download keeps the old process alive, and a publish follows.
Expected: the successor keeps the old process from deleting, so every new blob stays on disk.
Got: nearly all of them are deleted.

--control lets the audit finish before the restart.

The bug was found with an earlier release in the place of 0.5.0.
"""

import os
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.http_client import SlowDownload

EXPIRED_FILE_COUNT, EXPIRED_FILE_SIZE, UNLINK_SECONDS = 1000, 270_000, 0.02
SETTINGS = ("publishing.retained_generations=1", "publishing.minimum_retention=1s", "publishing.audit_interval=3s")


@pytest.mark.bug("L1")
def test_upgrade_during_audit():
    with Cluster(origin_settings=SETTINGS, binary=get_release_binary("SPLITKEY_0_5")) as cluster:
        origin, image = cluster.origins[0], create_content("image", 60 * MIB)

        def count_blobs(size):
            return len(list(Path(origin["data_directory"]).glob(f"blobs/??/*-{size}")))

        cluster.publish_files({"image": image})
        cluster.publish_files(
            {f"old/{index}": (b"%d" % index).ljust(EXPIRED_FILE_SIZE) for index in range(EXPIRED_FILE_COUNT)}
        )
        old_pid = cluster.list_pids(origin)[0]
        injection = f"inject=unlink,unlinkat:delay_exit={int(UNLINK_SECONDS * 1e6)}"
        command = [
            "strace",
            "-f",
            "-qq",
            "-o",
            os.devnull,
            "-e",
            "trace=unlink,unlinkat",
            "-e",
            injection,
            f"-p{old_pid}",
        ]
        cluster.children.append(subprocess.Popen(command))
        time.sleep(2)
        cluster.tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
        _download = SlowDownload(cluster, cluster.edges[0], "/image", image)
        run_checked(cluster, "remove", "/old")
        deadline = time.monotonic() + 120
        while count_blobs(EXPIRED_FILE_SIZE) >= (1 if IS_CONTROL else EXPIRED_FILE_COUNT):
            require_condition(time.monotonic() < deadline, "no audit deletes the expired blobs")
            time.sleep(0.05)

        install_binary(cluster, BINARY)
        cluster.edit_config(origin, 'audit_interval = "3s"', 'audit_interval = "10m"')
        cluster.start_node(origin, "--take-over")
        while "has taken over" not in Path(origin["log"]).read_text():
            require_condition(time.monotonic() < deadline, "the successor does not take over")
            time.sleep(0.05)
        files = {f"/new/{index}": create_content(index, MIB) for index in range(30)}
        cluster.publish_files(files)
        remaining_count = count_blobs(EXPIRED_FILE_SIZE)
        require_condition(IS_CONTROL or remaining_count, "the audit ended before the publish")
        time.sleep(5 + remaining_count * UNLINK_SECONDS)
        require_condition(old_pid in cluster.list_pids(origin), "the replaced process has exited")
        stored_count = count_blobs(MIB)
    assert stored_count == len(files), f"{stored_count} of {len(files)} confirmed files are on disk"
