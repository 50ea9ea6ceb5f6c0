"""CAT-3, AVL-1: the processes of a restart in place share one page store, each with its own index of SQLite's log.

Trigger: a download keeps the replaced process, of this release or of 0.5.0, while its successor writes many pages.
Expected: the download ends whole, no page is unreadable, and the next start finds every page.
"""

import time
from pathlib import Path

import pytest

from regressions.storage.test_catalog_on_disk import FILES, PATHS, SETTINGS, find_wrong_responses, publish_catalog
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, DeployedCluster, create_content, get_release_binary
from regressions.support.commands import crash_and_start_origins, install_binary
from regressions.support.disks import flip_bit
from regressions.support.http_client import fetch_responses, start_passthrough_download
from regressions.support.waiting import wait_until


@pytest.mark.bug("X613", "--restart")
@pytest.mark.bug("X613", "--upgrade")
def test_successor_writes_pages_while_replaced_origin_drains():
    binary = get_release_binary("SPLITKEY_0_5") if "--upgrade" in ARGUMENTS else BINARY
    with Cluster(origin_settings=SETTINGS, binary=binary) as cluster:
        [origin], content = cluster.origins, create_content("large", 64 * MIB)
        directory = Path(origin["data_directory"], "catalog")
        cluster.publish_files({"large": content})
        publish_catalog(cluster)
        require_condition(not find_wrong_responses(cluster), "the files are not served")
        download = start_passthrough_download(cluster, "/large", content)
        install_binary(cluster, BINARY)
        result = cluster.restart_node(origin)
        assert result.returncode == 0, result.output
        for index in range(2):
            cluster.publish_files(FILES, f"--prefix=/copy-{index}")
        log_path = directory / "pages-1/pages.sqlite-wal"
        assert wait_until(lambda: log_path.stat().st_size > MIB, 30), "the successor has written no pages to the log"
        require_condition(len(cluster.list_pids(origin)) > 1, "the replaced process has ended")
        assert find_wrong_responses(cluster) == {}
        assert download.finish_download() == "ok"
        require_condition(wait_until(lambda: len(cluster.list_pids(origin)) == 1, 60), "the replaced process runs")
        cluster.publish_files(FILES, "--prefix=/copy-2")
        assert wait_until(lambda: log_path.stat().st_size == 0, 30), "the log is not moved into the database"
        crash_and_start_origins(cluster)
        assert wait_until(lambda: not find_wrong_responses(cluster, 20), 30)
        paths = [f"/copy-{index}/{path}" for index in range(3) for path in PATHS[::200]]
        assert fetch_responses(cluster, paths) == [(200, FILES[path.split("/", 2)[2]]) for path in paths]
        assert "cannot read page" not in Path(origin["log"]).read_text()
        assert [path.name for path in directory.glob("pages-*")] == ["pages-1"]


@pytest.mark.bug("L942")
@pytest.mark.bug("L942", "--crash")
def test_pages_leave_the_log_after_the_drain():
    """They stayed until the next save, and a flipped bit in the log then lost the whole catalog.

    With --crash, both processes are killed during the drain. --control ends the drain before the publish.
    """
    with DeployedCluster(origin_settings=SETTINGS) as cluster:
        [origin], content = cluster.origins, create_content("large", 64 * MIB)
        log_path = Path(origin["data_directory"], "catalog/pages-1/pages.sqlite-wal")

        def end_drain():
            if "--crash" in ARGUMENTS:
                return crash_and_start_origins(cluster)
            require_condition(download.finish_download() == "ok", "the download was cut")
            require_condition(wait_until(lambda: len(cluster.list_pids(origin)) == 1, 60), "the replaced process runs")

        cluster.publish_files({"large": content})
        publish_catalog(cluster)
        download = start_passthrough_download(cluster, "/large", content)
        require_condition(cluster.restart_node(origin).returncode == 0, "the restart failed")
        if IS_CONTROL:
            end_drain()
        cluster.publish_files(FILES, "--prefix=/copy")
        if not IS_CONTROL:
            require_condition(wait_until(lambda: log_path.stat().st_size > MIB, 30), "the log has no pages")
            # The blob index also saves pages after a publish. A later save could only hide the bug.
            time.sleep(3)
            require_condition(len(cluster.list_pids(origin)) > 1, "the replaced process has ended")
            end_drain()
        wait_until(lambda: log_path.stat().st_size == 0, 20)
        cluster.kill_node(origin)
        if log_size := log_path.stat().st_size:
            flip_bit(log_path, log_size // 2)
        cluster.start_node(origin)
        assert wait_until(lambda: not find_wrong_responses(cluster, 20), 30)
