"""BAK-1, BAK-5, CRED-2 (X42): a backup's revocations, and those of `restore --revoke`, apply before the first request.

Trigger: after a restore, two of three origins run and wait for the third. An administrator that the backup lists as revoked
runs `recover --without`. Expected: a refusal. Got: exit 0, and the site starts without the third.
`--option` revokes the name with `restore --revoke` instead. `--control` lets the restored site reach a quorum once before.
The command goes to the empty origin or, with `--restored`, to the restored one.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.commands import erase_origins, run_checked, start_origins
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("X47")
@pytest.mark.bug("X47", "--option")
@pytest.mark.bug("X47", "--restored")
def test_revoked_administrator_recovers_restored_site():
    with ConsensusCluster(3) as cluster:
        restored_origin, empty_origin, stopped_origin = cluster.origins
        config, backup_directory = cluster.directory / "former/admin.toml", cluster.directory / "backup"
        run_checked(cluster, "enroll", "former", "--role", "admin", "--output", config.parent)
        options = ["--revoke", "former"] if "--option" in ARGUMENTS else []
        if not options:
            run_checked(cluster, "revoke", "former", "--force")
        run_checked(cluster, "backup", backup_directory)
        erase_origins(cluster)
        run_checked(cluster, "restore", "--replace-site", backup_directory, *options, config=restored_origin["config"])
        if IS_CONTROL:
            start_origins(cluster)
            for origin in cluster.origins:
                cluster.kill_node(origin)
        cluster.start_node(restored_origin)
        cluster.start_node(empty_origin)
        advice = f"--without {stopped_origin['name']}`"
        require_condition(
            wait_until(lambda: advice in cluster.run_command("origins list").output, 30, 0.2),
            "no recovery waits for the stopped origin alone",
        )
        cluster.delete_origin_entry(config, (empty_origin if "--restored" in ARGUMENTS else restored_origin)["name"])
        result = cluster.run_command("recover", "--without", stopped_origin["name"], config=config)
        status = cluster.fetch_until_answered("/hello.txt", 5)[0]
    assert result.returncode != 0 and status != 200, (
        f"the revoked administrator's `recover` exited with {result.returncode} ({result.output[:200]!r}); status {status}"
    )
