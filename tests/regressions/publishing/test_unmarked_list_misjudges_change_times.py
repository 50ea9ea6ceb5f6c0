"""PUB-30, PUB-9: the rsync job without marks draws wrong conclusions from status change times.

--control runs release 0.5.0's command.
"""

import os
import shutil
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content, get_release_binary, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available
from regressions.support.rsync_job import RsyncJob
from regressions.support.waiting import wait_until


@pytest.fixture
def job(deployed_cluster, tmp_path):
    if IS_CONTROL:
        deployed_cluster.program = get_release_binary("SPLITKEY_0_5")
    return RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)


def run_job(job, *rsync_options):
    # The list's creation time must exceed all earlier status change times, which have the resolution of a tick.
    time.sleep(0.1)
    exit_code, output = job.run(rsync_options=["--delete", "--exclude=/notes", *rsync_options], publish_options=[])
    log_line(output)
    require_condition(exit_code == 0, output)


def get_statuses(job, *paths):
    return [fetch_when_available(job.cluster, f"/debian/{path}")[0] for path in paths]


@pytest.mark.bug("W1160")
def test_directory_replaced_by_symlink_publishes_no_local_file(job, tmp_path):
    """The upstream replaces a directory by a symlink to an older one with the same names. The job read the deleted
    paths' times through the symlink, and published a file that rsync excludes and one that `remove` had withdrawn.
    """
    write_files(tmp_path, dict.fromkeys(["stable/Release", "trixie/Release", "removed"], b"1"))
    run_job(job)
    write_files(job.source, {"notes": b"local"})
    run_checked(job.cluster, "remove", "/debian/removed")
    shutil.rmtree(tmp_path / "stable")
    (tmp_path / "stable").symlink_to("trixie")
    run_job(job)
    assert get_statuses(job, "stable/Release", "notes", "removed") == [200, 404, 404]


@pytest.mark.bug("W1161")
def test_new_hard_link_keeps_removal(job, tmp_path):
    """rsync adds a hard link to a file that `remove` has withdrawn. That changed its time, so the job published it."""
    write_files(tmp_path, dict.fromkeys(["index", "removed"], b"1"))
    run_job(job)
    run_checked(job.cluster, "remove", "/debian/removed")
    os.link(tmp_path / "removed", tmp_path / "second")
    run_job(job)
    assert get_statuses(job, "second", "removed") == [200, 404]


@pytest.mark.bug("W1162")
def test_abandoned_update_publishes_no_local_file(job, tmp_path):
    """rsync is interrupted in the update of a large file, which its next run skips. The job took that file's age for
    a list that was saved after rsync, and published a file that rsync excludes.
    """
    write_files(tmp_path, dict.fromkeys(["image", "index"], b"1"))
    run_job(job)
    write_files(job.source, {"notes": b"local"})
    write_files(tmp_path, {"image": create_content(1, 16 * MIB), "index": b"22"})
    time.sleep(0.1)
    process = job.start(rsync_options=["--bwlimit=200", "--outbuf=L"], publish_options=[])
    is_listed = wait_until(lambda: job.list_path.exists() and " image" in job.list_path.read_text(), 30)
    os.killpg(process.pid, signal.SIGTERM)
    process.communicate()
    require_condition(is_listed, "rsync has not listed the file")
    run_job(job, "--max-size=1M")
    assert get_statuses(job, "index", "notes") == [200, 404]
