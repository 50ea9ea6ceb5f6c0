"""ARC-3, PUB-13: continuous `remove` commands make `rollback` lose every attempt, despite its claim.

Trigger: a cleanup job removes one old file after another. `rollback` of that archive is 200 ms from the origin.
Expected: exit 0. Got: exit 3. With --delete, `publish --delete` fails in the same way. --control leaves out the job.
"""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.tcp_proxies import start_link

OLD_FILES = {f"old/{index}": b"old" for index in range(1000)}


def run_beside_removals(cluster, tmp_path, one_way_delay):
    stop_event = threading.Event()

    def run_cleanup():
        for index, path in enumerate(OLD_FILES):
            if IS_CONTROL or stop_event.wait(0.3):
                return index
            cluster.run_command("remove", f"/pypi/{path}")

    write_files(tmp_path, {"index": b"good", **OLD_FILES})
    generation = json.loads(run_checked(cluster, "publish", tmp_path, "--prefix=/pypi", "--json").stdout)["generation"]
    cluster.publish_files({"index": b"bad"}, "--prefix=/pypi")
    address, config = cluster.origins[0]["link_address"], Path(cluster.admin_config).with_name("distant.toml")
    port = start_link(int(address.rsplit(":", 1)[1]), one_way_delay=one_way_delay)
    config.write_text(Path(cluster.admin_config).read_text().replace(address, f"127.0.0.1:{port}"))
    command = ["publish", tmp_path, "--delete"] if "--delete" in ARGUMENTS else ["rollback", generation]
    with ThreadPoolExecutor() as executor:
        cleanup = executor.submit(run_cleanup)
        try:
            result = run_logged(cluster, *command, "--prefix=/pypi", config=config)
        finally:
            stop_event.set()
        log_line(cleanup.result(), "removals")
    return result


@pytest.mark.manual
@pytest.mark.bug("H1281", xfail=True)
def test_removals_starve_slow_rollback(cluster, tmp_path):
    """Each attempt takes longer than a removal waits. A round trip of 2 s stands for millions of changed paths."""
    assert run_beside_removals(cluster, tmp_path, 1).returncode == 0


@pytest.mark.bug("H616")
@pytest.mark.bug("H616", "--delete")
def test_removals_starve_rollback(cluster, tmp_path):
    result = run_beside_removals(cluster, tmp_path, 0.1)
    assert result.returncode == 0, f"exit {result.returncode} after {result.duration} s: {result.output[-300:]}"
