"""CAT-3, CAT-5, REP-2: one page that every origin has lost keeps the whole site down after a restart, if a start reads it.

Trigger: three origins crash, and the page is damaged on each. Their blob indexes are missing, or out of date as after
a crash just after a publish, so each start reads the whole catalog. No publish is open.
Expected: only that page's paths give 503. Got: all disks count as damaged, and every request is refused.
--control keeps the blob indexes.
"""

import shutil
import time
from pathlib import Path

import pytest

from regressions.storage.test_catalog_on_disk import FILES, PATHS, damage_page, publish_catalog
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.commands import run_logged
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("H614", xfail=True)
def test_lost_page_prevents_recovery():
    with ConsensusCluster(3) as cluster:
        publish_catalog(cluster)
        time.sleep(5)
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins:
            damage_page(origin)
            if not IS_CONTROL:
                shutil.rmtree(Path(origin["data_directory"], "catalog/blob-index"))
            cluster.start_node(origin)
            time.sleep(0.5)
        status, body, _ = cluster.fetch_until_answered(f"/{PATHS[0]}", 20)
        if status != 200:
            run_logged(cluster, "recover", "--accept-data-loss")
            log_line("status after that command:", cluster.fetch_until_answered(f"/{PATHS[0]}", 10)[0])
        assert (status, body) == (200, FILES[PATHS[0]])
