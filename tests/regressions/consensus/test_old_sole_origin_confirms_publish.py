"""REP-3: an origin whose disk and configuration are from before the site grew confirms publishes while the others are down.

Trigger: a site of one origin grows to three. All stop, and the first returns from an image of its machine.
Expected: the publish is refused. --control keeps the current configuration.
With --without-record, the publisher has never seen the site.
"""

import shutil
import tomllib
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.identity import use_separate_credential
from regressions.support.waiting import wait_until


@pytest.mark.bug("L9")
@pytest.mark.bug("L9", "--without-record", xfail=True)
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
        certificate = tomllib.loads(Path(cluster.admin_config).read_text())["credentials"]["certificate"]
        record_path = (Path(cluster.admin_config).parent / certificate).with_suffix(".cluster-1")
        old_record = record_path.read_bytes()
        config_path.write_text(current_config)
        for origin in cluster.origins:
            cluster.start_node(origin)
        cluster.wait_until_ready(first_origin)
        for origin in added_origins:
            run_checked(cluster, "origins add", origin["name"], origin["link_address"])
        has_grown = wait_until(lambda: sorted(cluster.get_roles().values()) == ["leader", "voter", "voter"], 60)
        require_condition(has_grown, "the added origins got no vote")
        cluster.publish_files({"file": b"new"})
        # A command does not wait long for the origins' reports.
        wait_until(lambda: run_checked(cluster, "history") and record_path.read_bytes() != old_record, 20)

        for origin in cluster.origins:
            cluster.kill_node(origin)
        cluster.erase_disk(first_origin)
        shutil.copytree(image_directory, first_origin["data_directory"])
        if not IS_CONTROL:
            config_path.write_text(old_config)
        cluster.start_node(first_origin)
        write_files(cluster.directory / "source", {"other": b"other"})
        admin_config = cluster.create_admin_config(cluster.origins)
        if "--without-record" in ARGUMENTS:
            use_separate_credential(admin_config)
        publish = ("publish", cluster.directory / "source")
        if not IS_CONTROL:
            require_condition(wait_until(lambda: cluster.is_ready(first_origin), 60), "the origin has not recovered")
        for _ in range(2):
            result = cluster.run_command(*publish, "--timeout=3s", config=admin_config)
            assert result.returncode != 0, result.output

        # The refusals have left the record as it was, so it fits the intact origins.
        cluster.kill_node(first_origin)
        cluster.erase_disk(first_origin)
        config_path.write_text(current_config)
        for origin in cluster.origins:
            cluster.start_node(origin)
        assert wait_until(lambda: cluster.run_command(*publish, config=admin_config).returncode == 0, 120)
