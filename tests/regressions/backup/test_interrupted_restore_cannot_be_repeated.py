"""BAK-4: a restore that is interrupted while it writes the catalog cannot be repeated.

Trigger: SIGINT reaches `restore` once `catalog/` exists in the data directory.
Expected: the same command succeeds (or the first run was complete), and the site serves the backup.
Got: the repetition exits 1 because `catalog/` exists, as it does after a complete restore. That directory has no
snapshot, so the origins never serve, and they advise `splitkey bootstrap`, which creates an empty site.
--control sends the signal earlier, while the blobs are copied.
"""

import signal
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import erase_origins, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H18")
def test_interrupted_restore_cannot_be_repeated():
    with Cluster(origin_count=3) as cluster:
        files = {f"pool/{index % 100}/package-{index}": b"%d" % (index % 3000) for index in range(30_000)}
        cluster.publish_files(files)
        backup_directory, origin = cluster.directory / "backup", cluster.origins[0]
        run_checked(cluster, "backup", backup_directory)
        erase_origins(cluster)
        trigger_path = Path(origin["data_directory"]) / ("blobs/staging" if IS_CONTROL else "catalog")
        process = subprocess.Popen(
            [cluster.program, "restore", "--replace-site", "--config", origin["config"], backup_directory],
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        cluster.children.append(process)
        while process.poll() is None and not trigger_path.exists():
            time.sleep(0.0005)
        process.send_signal(signal.SIGINT)
        log_line(
            "the first restore exited with",
            process.wait(),
            "and left",
            [path.name for path in Path(origin["data_directory"]).glob("catalog/*")],
        )
        repetition = cluster.run_command("restore", "--replace-site", backup_directory, config=origin["config"])
        log_line("the repetition exited with", repetition.returncode, repetition.output)
        for node in cluster.origins:
            cluster.start_node(node)
        status, _, body = fetch_when_available(cluster, "/pool/7/package-7", timeout=20)
        log_line(cluster.run_command("origins list").output)
    assert (status, body) == (200, b"7"), (
        f"the repeated restore exited with {repetition.returncode}; a file of the backup then got status {status}"
    )
