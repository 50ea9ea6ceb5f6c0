"""CAT-3, REP-2: one unreadable page under an interrupted publish makes a sole origin reject its whole catalog.

Trigger: a publish of one file is killed during its upload, so the origin keeps it open for 24 hours. The page that it
would change is damaged, and the origin restarts.
Expected: only that page's paths give 503. Got: all 20,000 paths are refused, until a backup is restored.
With --snapshot, a snapshot has the open publish instead of the log. --control leaves out the publish.
"""

import time
from pathlib import Path

import pytest

from regressions.storage.test_catalog_on_disk import DAMAGED_PATH, FILES, PATHS, damage_page, publish_catalog
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.tcp_proxies import start_link
from regressions.support.waiting import wait_until

NEW_PATH = DAMAGED_PATH + ".asc"


def interrupt_publish(cluster):
    address, config = cluster.origins[0]["link_address"], Path(cluster.admin_config).with_name("slow.toml")
    port = start_link(int(address.rsplit(":", 1)[1]), bytes_per_second=MIB)
    config.write_text(Path(cluster.admin_config).read_text().replace(address, f"127.0.0.1:{port}"))
    process = cluster.start_publish({NEW_PATH: create_content("new", 30 * MIB)}, config=config)
    time.sleep(4)
    require_condition(process.poll() is None, "the publish has ended")
    process.kill()


@pytest.mark.bug("L611", xfail=True)
@pytest.mark.bug("L611", "--snapshot", xfail=True)
def test_open_publish_loses_whole_catalog():
    with ConsensusCluster() as cluster:
        [origin] = cluster.origins
        publish_catalog(cluster)
        if not IS_CONTROL:
            interrupt_publish(cluster)
        if "--snapshot" in ARGUMENTS:
            snapshot_path = Path(origin["data_directory"], "catalog/snapshot")
            old_snapshot = snapshot_path.read_bytes()
            cluster.publish_files({path.replace("lib", "new"): b"" for path in PATHS}, "--prefix=/other")
            require_condition(wait_until(lambda: snapshot_path.read_bytes() != old_snapshot, 30), "no new snapshot")
        cluster.kill_node(origin)
        damage_page(origin)
        cluster.start_node(origin)
        status, body, _ = cluster.fetch_until_answered(f"/{PATHS[0]}", 15)
        assert (status, body) == (200, FILES[PATHS[0]]), cluster.run_command("status").output[:500]
