"""REP-11, OPS-1, BAK-4: a takedown that was lifted under 0.3.0 counts as a lost file after the upgrade.

Trigger: under 0.3.0, a file is taken down, removed from the tree, and its takedown lifted. The site is upgraded. Then one of
five origins dies, and another is restarted.
Expected, as under 0.3.0: `restart` and `origins remove` of the dead origin succeed, because no origin has the content.
Got: `/ready` stays 503, `restart` exits with 1, and `origins remove` demands --accept-data-loss.
With --backup: `backup` and `restore` exit with 1, as in H56, although the changelog says that they work after a lift.

--control takes the file down and lifts the takedown after the upgrade.
"""

import time

import pytest
from blake3 import blake3

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import BINARY, Cluster, get_release_binary
from regressions.support.commands import (
    erase_origins,
    run_checked,
    upgrade_stopped_site,
)

CONTENT = b"disputed"


@pytest.mark.bug("H70")
@pytest.mark.bug("H70", "--backup")
def test_takedown_lifted_before_upgrade():
    with Cluster(origin_count=5, binary=get_release_binary("SPLITKEY_0_3")) as cluster:

        def take_down_and_lift():
            run_checked(cluster, "takedown", "/disputed")
            run_checked(cluster, "remove", "/disputed")
            time.sleep(3)
            run_checked(cluster, "takedown", "--lift", blake3(CONTENT).hexdigest())

        cluster.publish_files({"disputed": CONTENT})
        if not IS_CONTROL:
            take_down_and_lift()
        upgrade_stopped_site(cluster, BINARY)
        time.sleep(3)
        if IS_CONTROL:
            take_down_and_lift()

        config, results = cluster.origins[0]["config"], {}
        if "--backup" in ARGUMENTS:
            results["backup"] = cluster.run_command("backup", cluster.directory / "backup")
            erase_origins(cluster)
            results["restore"] = cluster.run_command(
                "restore", "--replace-site", cluster.directory / "backup", config=config
            )
        else:
            cluster.kill_node(cluster.origins[4])
            time.sleep(3)
            results["restart"] = cluster.run_command("restart", "--timeout", "20s", config=config)
            results["origins remove"] = cluster.run_command("origins remove", cluster.origins[4]["name"])
        for command, result in results.items():
            log_line(command, result.duration, result.output)
    exit_codes = {command: result.returncode for command, result in results.items()}
    assert not any(exit_codes.values()), f"exit codes: {exit_codes}"
