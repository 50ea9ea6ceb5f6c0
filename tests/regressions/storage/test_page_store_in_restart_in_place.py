"""CAT-3, AVL-1: the processes of a restart in place share one page store, each with its own index of SQLite's log.

Trigger: a download keeps the replaced process, of this release or of 0.5.0, while its successor writes many pages.
Expected: the download ends whole, no page is unreadable, and the next start finds every page.
"""

from pathlib import Path

import pytest

from regressions.storage.test_catalog_on_disk import FILES, PATHS, SETTINGS, find_wrong_responses, publish_catalog
from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, get_release_binary
from regressions.support.commands import crash_and_start_origins, install_binary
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
