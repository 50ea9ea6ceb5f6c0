"""REP-3: an origin whose disk and configuration are from before the site grew confirms publishes while the others are down.

Trigger: a site of one origin grows to three. All stop, and the first returns from an image of its machine.
Expected: the publish is refused. --control keeps the current configuration.
"""

import shutil
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("L9", xfail=True)
def test_old_sole_origin_confirms_publish():
    with DeployedConsensusCluster(3) as cluster:
        first_origin, *added_origins = cluster.origins
        config_path, image_directory = Path(first_origin["config"]), cluster.directory / "image"
        current_config = config_path.read_text()
        for origin in added_origins:
            run_checked(cluster, "origins remove", origin["name"])
            cluster.kill_node(origin)
            cluster.erase_disk(origin)
            cluster.delete_origin_entry(config_path, origin["name"])
        cluster.kill_node(first_origin)
        old_config = config_path.read_text()
        shutil.copytree(first_origin["data_directory"], image_directory)
        config_path.write_text(current_config)
        for origin in cluster.origins:
            cluster.start_node(origin)
        cluster.wait_until_ready(first_origin)
        for origin in added_origins:
            run_checked(cluster, "origins add", origin["name"], origin["link_address"])
        has_grown = wait_until(lambda: sorted(cluster.get_roles().values()) == ["leader", "voter", "voter"], 60)
        require_condition(has_grown, "the added origins got no vote")
        cluster.publish_files({"file": b"new"})

        for origin in cluster.origins:
            cluster.kill_node(origin)
        cluster.erase_disk(first_origin)
        shutil.copytree(image_directory, first_origin["data_directory"])
        if not IS_CONTROL:
            config_path.write_text(old_config)
        cluster.start_node(first_origin)
        write_files(cluster.directory / "source", {"other": b"other"})
        result = cluster.run_command("publish", cluster.directory / "source")
    assert result.returncode != 0, result.output
