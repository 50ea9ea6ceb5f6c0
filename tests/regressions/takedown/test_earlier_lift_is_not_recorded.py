"""BAK-3, BAK-4, REP-11: a takedown that was lifted under 0.3.0 is no lost file after the upgrade.

Trigger: under 0.3.0, one command lifts 20 takedowns. The site is upgraded, backed up and restored.
Bug: the generation's description holds only the first hashes, so `backup` and `restore` exit with 1.
`--early-backup` lifts one takedown, and makes the backup before the upgrade. `--control` lifts one in each command.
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


@pytest.mark.bug("B46", xfail=True, strict=False)
@pytest.mark.bug("B46", "--early-backup")
def test_earlier_lift_is_not_recorded():
    is_early_backup = "--early-backup" in ARGUMENTS and not IS_CONTROL
    files = {f"/{index}": f"disputed {index}".encode() for index in range(1 if is_early_backup else 20)}
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_3")) as cluster:
        cluster.publish_files(files)
        run_checked(cluster, "takedown", *files)
        run_checked(cluster, "remove", *files)
        time.sleep(3)
        options = [f"--lift={blake3(content).hexdigest()}" for content in files.values()]
        for arguments in [[option] for option in options] if IS_CONTROL else [options]:
            run_checked(cluster, "takedown", *arguments)
        results = {}
        if is_early_backup:
            # Release 0.3.0 writes the backup, but reports the lifted file as lost.
            cluster.run_command("backup", cluster.directory / "backup")
        upgrade_stopped_site(cluster, BINARY)
        if not is_early_backup:
            time.sleep(3)
            results["backup"] = cluster.run_command("backup", cluster.directory / "backup")
        erase_origins(cluster)
        config = cluster.origins[0]["config"]
        results["restore"] = cluster.run_command(
            "restore", "--replace-site", cluster.directory / "backup", config=config
        )
        for command, result in results.items():
            log_line(command, result.output.splitlines()[-1])
    exit_codes = {command: result.returncode for command, result in results.items()}
    assert not any(exit_codes.values()), f"exit codes: {exit_codes}"
