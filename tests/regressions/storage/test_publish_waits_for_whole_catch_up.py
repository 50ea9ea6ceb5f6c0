"""REP-11, PUB-22: publishing continues while origins catch up.

Trigger: two of three origins return with empty disks, and `recover --accept-data-loss` runs. During their catch-up over a
slow link, the surviving origin is paused for 5 s. A publish through it then adds one small file to another
archive, or with `--same-archive` beside the files that are being copied. Its source has only that file.
Bug: the publish waits silently until the whole tree has been copied, because the interrupted round of repair reports every
remaining blob as unrepaired until the next round ends. `--control` leaves the pause out.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.disks import get_blob_path
from regressions.support.shared_link import limit_link_rate
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H91")
@pytest.mark.bug("H91", "--same-archive")
def test_publish_waits_for_whole_catch_up():
    files = {str(index): create_content(index, MIB) for index in range(200)}
    with Cluster(3, 1) as cluster:
        source = cluster.directory / "source"
        write_files(source, files)
        require_condition(
            cluster.run_command("publish", source, "--prefix", "/large").returncode == 0, "the first publish failed"
        )
        *replaced_origins, survivor = cluster.origins
        measure_wait_time(
            lambda: all(get_blob_path(survivor, content).exists() for content in files.values()), 30, interval=0.02
        )
        for origin in cluster.origins:
            cluster.kill_node(origin)
        limit_link_rate(survivor, "25mbit")
        for origin in replaced_origins:
            shutil.rmtree(origin["data_directory"])
            Path(origin["data_directory"]).mkdir()
        for origin in cluster.origins:
            cluster.start_node(origin)
        delay = measure_wait_time(lambda: cluster.run_command("recover", "--accept-data-loss").returncode == 0, 60, 0.5)
        require_condition(delay is not None, "recover failed")
        head, *_, last_table = Path(cluster.admin_config).read_text().split("[[origins]]")
        Path(cluster.admin_config).write_text(f"{head}[[origins]]{last_table}")  # As for a publisher near that origin.
        time.sleep(3)
        if not IS_CONTROL:
            [pid] = cluster.list_pids(survivor)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(5)
            os.kill(pid, signal.SIGCONT)
        time.sleep(5)
        source, prefix = cluster.directory / "addition", "/large" if "--same-archive" in ARGUMENTS else "/small"
        write_files(source, {"added": b"added"})
        try:
            result = cluster.run_command("publish", source, "--prefix", prefix, timeout=35)
        except subprocess.TimeoutExpired:
            pytest.fail("the publish of one small file still ran after 35 s")
        assert result.returncode == 0, f"exit code {result.returncode} after {result.duration} s: {result.output!r}"
