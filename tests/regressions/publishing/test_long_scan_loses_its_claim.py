"""ARC-3: a `publish --delete` whose scan takes over 10 minutes blocks its archive for that time, loses, and claims again.

Trigger: a job publishes one file after another. The scan of the full publish takes 3 s until it holds a claim, and
then 615 s, once. Expected: that attempt commits. Got: it loses, and the next attempt blocks the job again.
--control makes that scan take 20 s.
"""

import itertools
import subprocess
import threading
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import start_command, write_files
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


def set_listing_delay(directory, seconds):
    (directory / "delay.new").write_text(str(seconds * 1000))
    (directory / "delay.new").replace(directory / "delay")


@pytest.mark.manual
@pytest.mark.bug("H618", xfail=True)
def test_long_scan_loses_its_claim(cluster, tmp_path):
    source, program, start_times, stop_event = tmp_path / "source", tmp_path / "slow_directory", [], threading.Event()
    write_files(source, {"index": b"old"})
    (source / "slow").mkdir()
    subprocess.check_call(
        ["cc", "-D_FILE_OFFSET_BITS=64", Path(__file__).with_name("slow_directory.c"), "-lfuse3", "-o", program]
    )
    cluster.children.append(subprocess.Popen([program, "-f", source / "slow"], cwd=tmp_path))
    require_condition(wait_until((source / "slow").is_mount, 30), "the FUSE directory did not mount")
    run_checked(cluster, "publish", source, "--prefix=/pypi")

    def run_job():
        for index in itertools.count():
            start_times.append(time.monotonic())
            write_files(tmp_path / "job", {"latest": b"%d" % index})
            cluster.run_command("publish", tmp_path / "job", "--prefix=/pypi", timeout=800)
            if stop_event.wait(0.2):
                return

    def is_job_blocked():
        return time.monotonic() - start_times[-1] > 2

    threading.Thread(target=run_job, daemon=True).start()
    write_files(source, {"index": b"new"})
    set_listing_delay(tmp_path, 3)
    publish = start_command(cluster, "publish", source, "--prefix=/pypi", "--delete")
    require_condition(wait_until(is_job_blocked, 60), "no claim has blocked the job")
    set_listing_delay(tmp_path, 1000)
    time.sleep(20 if IS_CONTROL else 615)
    require_condition(publish.poll() is None, "the scan was not delayed")
    end_time = time.monotonic()
    set_listing_delay(tmp_path, 3)
    output = publish.communicate(timeout=120)[0]
    stop_event.set()
    intervals = [(start, end - start) for start, end in itertools.pairwise([*start_times, time.monotonic()])]
    blocked_intervals = [(round(start - end_time), round(duration)) for start, duration in intervals if duration > 2]
    log_line("start and duration of the job's blocked publishes:", blocked_intervals, output)
    assert publish.returncode == 0 and len(blocked_intervals) == 1, f"the job was blocked at {blocked_intervals}"
