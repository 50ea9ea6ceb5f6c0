"""PUB-1 and PUB-3: a confirmed publish that found nothing to change is undone by an older one.

Upstream points `latest` at a bad release, and a cron job (`publish --checksum`) scans that tree. Upstream repairs the
symlink, and the administrator publishes again: exit 0, and no new generation, because the site already has that tree.
Trigger 1: the cron job was still hashing (SIGSTOP stands for a slow disk), and now continues.
Trigger 2: the cron job was killed, and is repeated on its own snapshot with `--if-generation`, as publishing.md says.
Expected: 1 compares again, as after any other overlapping publish, and 2 exits 3. Got: both exit 0, and the site serves the bad release.
--control lets the administrator's publish also change one unrelated file.
"""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, write_files
from regressions.support.commands import get_generation, run_checked, run_logged
from regressions.support.http_client import get_response


def set_latest(directory, target):
    (directory / "latest").unlink(missing_ok=True)
    (directory / "latest").symlink_to(target)


def is_hashing(process):
    with contextlib.suppress(OSError):
        return any(os.readlink(path).endswith("large.iso") for path in Path(f"/proc/{process.pid}/fd").iterdir())


@pytest.mark.bug("L16")
def test_older_scan_undoes_unchanged_publish():
    outcomes = []
    with Cluster(origin_count=3) as cluster:
        for trigger_number in (1, 2):
            source_directory, prefix = cluster.directory / f"archive{trigger_number}", f"/archive{trigger_number}"
            write_files(
                source_directory,
                {"v1/image": b"good release", "v2/image": b"bad release", "large.iso": bytes(200 * MIB)},
            )
            set_latest(source_directory, "v1")
            run_checked(cluster, "publish", source_directory, "--prefix", prefix)
            generation = get_generation(cluster)

            set_latest(source_directory, "v2")
            snapshot_directory = shutil.copytree(
                source_directory, cluster.directory / f"snapshot{trigger_number}", symlinks=True, copy_function=os.link
            )
            cron_job = subprocess.Popen(
                [
                    cluster.program,
                    "publish",
                    "--config",
                    cluster.admin_config,
                    source_directory if trigger_number == 1 else snapshot_directory,
                    "--prefix",
                    prefix,
                    "--checksum",
                ],
                env={**cluster.environment, "RAYON_NUM_THREADS": "1"},
            )
            cluster.children.append(cron_job)
            while not is_hashing(cron_job):
                require_condition(cron_job.poll() is None, "the cron job ended before it was seen hashing")
            cron_job.send_signal(signal.SIGSTOP if trigger_number == 1 else signal.SIGKILL)

            set_latest(source_directory, "v1")
            if IS_CONTROL:
                write_files(source_directory, {"trace": b"unrelated"})
            run_checked(cluster, "publish", source_directory, "--prefix", prefix)
            if trigger_number == 1:
                cron_job.send_signal(signal.SIGCONT)
                log_line(f"the cron job exited {cron_job.wait(60)}")
            else:
                run_logged(
                    cluster,
                    "publish",
                    snapshot_directory,
                    "--prefix",
                    prefix,
                    "--checksum",
                    "--if-generation",
                    generation,
                )
            outcomes.append(get_response(cluster, f"{prefix}/latest/image")[2])

    assert outcomes == [b"good release"] * 2, (
        f"after the confirmed publish of the repaired tree, latest/image is, by trigger: {outcomes}"
    )
