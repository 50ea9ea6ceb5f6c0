"""CRED-2, REP-8: a revoked administrator's `recover --accept-data-loss` succeeds and drops a confirmed publish.

Trigger: the command reaches an origin with a new disk, which knows no revocation. That origin forwards it to the
coordinator, which has stored the revocation but is not told the author. `--control` sends it to the coordinator itself.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("X42")
def test_revoked_administrator_forces_recovery():
    with ConsensusCluster(3) as cluster:
        coordinator, replaced, stopped = cluster.origins
        config = cluster.directory / "former/admin.toml"
        for command in (
            ("enroll", "former", "--role", "admin", "--output", config.parent),
            ("revoke", "former", "--force"),
        ):
            result = cluster.run_command(*command)
            require_condition(result.returncode == 0, result.output)
        cluster.publish_files({"file": b"old"})
        time.sleep(1)
        cluster.kill_node(coordinator)
        cluster.publish_files({"file": b"new"})
        cluster.kill_node(replaced)
        cluster.kill_node(stopped)
        cluster.erase_disk(replaced)
        cluster.start_node(coordinator)
        cluster.start_node(replaced)
        time.sleep(3)
        if IS_CONTROL:
            config.write_text(config.read_text().replace(replaced["link_address"], stopped["link_address"]))
        result = cluster.run_command("recover", "--without", stopped["name"], "--accept-data-loss", config=config)
        status, body, _ = cluster.fetch_until_answered("/file", 5)
        assert result.returncode != 0 and body != b"old", (
            f"the revoked administrator's `recover` exited with {result.returncode} ({result.output[:200]!r}); "
            f"/file, confirmed as b'new', gets {status} {body[:40]!r}"
        )
