"""PUB-22, REP-11: a publish hangs without a time limit if the disk of the origin that it chose stops completing writes.

Trigger: the file system of one of three origins is frozen (fsfreeze on a loop device). Several publishes of one file start.
Expected: each moves to one of the two healthy origins, or gives up after its `--timeout` of 20 s.
Got: the origin still answers the publisher's probes, so those that chose it print nothing until the disk resumes.

--control pauses that origin's process instead. Needs root. All settings are defaults.
"""

import collections
import os
import signal
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.disks import use_loop_disks
from regressions.support.waiting import measure_wait_time


@pytest.mark.manual
def test_hung_disk_hangs_publish():
    with Cluster(origin_count=3) as cluster, use_loop_disks(cluster, cluster.origins[:1], 320 * MIB) as (disk,):
        if IS_CONTROL:
            os.kill(cluster.list_pids(cluster.origins[0])[0], signal.SIGSTOP)
        else:
            subprocess.run(["fsfreeze", "--freeze", disk.path], check=True)
        try:
            publishes = []
            for index in range(16):
                write_files(cluster.directory / f"source-{index}", {"file": create_content(index, 100)})
                command = [
                    cluster.program,
                    "publish",
                    "--config",
                    cluster.admin_config,
                    cluster.directory / f"source-{index}",
                    "--prefix",
                    f"/{index}",
                ]
                publishes.append(subprocess.Popen(command, env=cluster.environment, stdout=subprocess.DEVNULL))
                time.sleep(0.3)
            cluster.children += publishes
            measure_wait_time(lambda: all(publish.poll() is not None for publish in publishes), 120, interval=0.02)
            exit_codes = collections.Counter(publish.poll() for publish in publishes)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", disk.path], capture_output=True, check=False)
        log_line(
            "seconds until all had ended after the disk resumed:",
            measure_wait_time(lambda: all(publish.poll() is not None for publish in publishes), 20, interval=0.02),
        )
        assert not exit_codes[None], (
            f"{exit_codes[None]} of 16 publishes were still running after 120 s; exit codes: {dict(exit_codes)}"
        )
