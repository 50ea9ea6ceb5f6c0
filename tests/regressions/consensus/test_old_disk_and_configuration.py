"""K2 (P3, REP-3): one origin of three returns with a disk and a configuration from before the others were added.

Trigger: a site of one origin grows to three and publishes. All origins crash. origin-0 returns from an image of the
machine that was made before the growth, and the other two return intact.

Expected: the confirmed file, or a refusal.
Got: origin-0 forms a cluster of its own and serves the replaced file.

With --running, the other two keep running. With --alone, they stay stopped, so origin-0 cannot learn of them.
--control restores only the data directory, and keeps the current configuration.
"""

import collections
import shutil
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("L9", "--alone")
def test_old_disk_and_configuration():
    with ConsensusCluster(3, 1) as cluster:
        first, *added = cluster.origins
        config, image = Path(first["config"]), cluster.directory / "image"
        current_config = config.read_text()

        def run_checked(*arguments):
            result = cluster.run_command(*arguments)
            require_condition(result.returncode == 0, result.output)

        for origin in added:
            run_checked("origins remove", origin["name"])
            cluster.kill_node(origin)
            cluster.erase_disk(origin)
            cluster.delete_origin_entry(config, origin["name"])
        cluster.publish_files({"file": b"old"})
        cluster.kill_node(first)
        old_config = config.read_text()
        shutil.copytree(first["data_directory"], image)

        config.write_text(current_config)
        for origin in cluster.origins:
            cluster.start_node(origin)
        cluster.wait_until_ready(first)
        for origin in added:
            run_checked("origins add", origin["name"], origin["link_address"])
        require_condition(
            wait_until(lambda: set(cluster.get_roles().values()) == {"leader", "voter"}, 20),
            "the added origins got no vote",
        )
        log_line(cluster.publish_files({"file": b"new"}).output)

        for origin in [first] if "--running" in ARGUMENTS else cluster.origins:
            cluster.kill_node(origin)
        cluster.erase_disk(first)
        shutil.copytree(image, first["data_directory"])
        if not IS_CONTROL:
            config.write_text(old_config)
        for origin in [first] if {"--running", "--alone"} & set(ARGUMENTS) else cluster.origins:
            cluster.start_node(origin)
        cluster.fetch_until_answered("/file", 20)
        responses = collections.Counter(
            (status, body[:3]) for status, body, _ in (cluster.fetch_path("/file") for _ in range(12))
        )
        assert not responses[200, b"old"], f"GET /file gave {dict(responses)}; roles {cluster.get_roles()}"
