"""PUB-1, PUB-19: the audit of an origin process that was replaced in place deletes files that are published afterwards.

Trigger: `restart` runs while an audit deletes an expired generation, a download keeps the old process alive, and the next
publish follows. The `publishing.*` settings only make the generation expire and the audit start sooner. So that the audit
outlasts the restart on any machine, strace delays each of its 1,500 `unlink` calls by 20 ms, as a busy hard disk would.
With --no-fault there is no strace: the audit deletes 400,000 small blobs, which a restore has stored in a file each (5 min).
Expected: every file of the confirmed publish is served.
Got: the old process goes on listing the store with the catalog from before the restart, and deletes the new blobs.
--control lets the audit finish before the restart. An optional argument is the number of origins, by default 1.
"""

import collections
import concurrent.futures
import os
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import restore_site, run_checked
from regressions.support.http_client import SlowDownload, fetch_when_available

IS_DISK_SLOW = "--no-fault" not in ARGUMENTS
SETTINGS = ("publishing.retained_generations=1", "publishing.minimum_retention=1s", "publishing.audit_interval=3s")


@pytest.mark.bug("L1")
def test_replaced_origin_audit_deletes_new_publish():
    EXPIRED_FILE_COUNT, EXPIRED_FILE_SIZE = (
        (1500, 300_000) if IS_DISK_SLOW else (int(os.environ.get("EXPIRED_FILE_COUNT", "400000")), 16)
    )

    def count_expired_blobs(origin, shard):
        return sum(
            name.endswith(f"-{EXPIRED_FILE_SIZE}")
            for name in os.listdir(f"{origin['data_directory']}/blobs/{shard:02x}")
        )

    def wait_until_audited(origins, shard):
        deadline = time.monotonic() + 90
        while any(count_expired_blobs(origin, shard) for origin in origins) and time.monotonic() < deadline:
            time.sleep(0.05)
        return time.monotonic() < deadline

    with Cluster(origin_count=int(next(filter(str.isdigit, ARGUMENTS), 1)), origin_settings=SETTINGS) as cluster:
        image = create_content("image", 60 * MIB)
        cluster.publish_files({"image": image})
        for start in range(0, EXPIRED_FILE_COUNT, 100_000):
            indexes = range(start, min(start + 100_000, EXPIRED_FILE_COUNT))
            cluster.publish_files(
                {f"old/{index // 1000}/{index}": (b"%d" % index).ljust(EXPIRED_FILE_SIZE) for index in indexes}
            )
        if IS_DISK_SLOW:
            for origin in cluster.origins:
                cluster.children.append(
                    subprocess.Popen(
                        [
                            "strace",
                            "-f",
                            "-qq",
                            "-o",
                            os.devnull,
                            "-e",
                            "trace=unlink,unlinkat",
                            "-e",
                            "inject=unlink,unlinkat:delay_exit=20000",
                            "-p",
                            str(cluster.list_pids(origin)[0]),
                        ],
                        stderr=subprocess.DEVNULL,
                    )
                )
        else:
            run_checked(cluster, "backup", cluster.directory / "backup")
            restore_site(cluster, cluster.directory / "backup")
        require_condition(fetch_when_available(cluster, "/hello.txt")[0] == 200, "the site does not serve")
        time.sleep(2)
        cluster.tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
        _downloads = [
            SlowDownload(cluster, cluster.edges[0], "/image", image) for _ in range(6 * len(cluster.origins) - 5)
        ]
        run_checked(cluster, "remove", "/old")
        require_condition(
            wait_until_audited(cluster.origins, 255 if IS_CONTROL else 0), "no audit deletes the expired blobs"
        )
        log_line("restarting")
        for origin in cluster.origins:
            cluster.edit_config(origin, 'audit_interval = "3s"', 'audit_interval = "10m"')
            run_checked(cluster, "restart", config=origin["config"])
        files = {f"/new/{index}": create_content(index, 2 * MIB) for index in range(30)}
        log_line(cluster.publish_files(files).output)
        log_line(
            "expired blobs left in the last shard:", [count_expired_blobs(origin, 255) for origin in cluster.origins]
        )
        wait_until_audited(cluster.origins, 255)
        time.sleep(5)
        with concurrent.futures.ThreadPoolExecutor(len(files)) as executor:
            responses = dict(
                zip(files, executor.map(lambda path: fetch_when_available(cluster, path, timeout=10), files))
            )
        lost_paths = [path for path, response in responses.items() if response[2] != files[path]]
        log_line("statuses:", dict(collections.Counter(response[0] for response in responses.values())))
        log_line(
            "new blobs on each origin's disk:",
            [len(list(Path(origin["data_directory"]).glob(f"blobs/??/*-{2 * MIB}"))) for origin in cluster.origins],
        )
    assert not lost_paths, f"{len(lost_paths)} of {len(files)} files of the confirmed publish are lost"
