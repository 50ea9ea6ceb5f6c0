"""CRED-7: after a restore, a used join token gives a second key the certificate of an edge that is running.

Trigger: a backup is made between `edges invite` and `edge join`, and is restored. The joined edge follows the restored
site. Somebody then presents the used token with another key.
Expected: a refusal. Got: exit 0, and a valid credential with that edge's name. --control leaves out the restore.
"""

import shutil

import pytest

from regressions.edges.test_join import assert_joins, invite_edge, join_site, start_joined_edge
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.commands import erase_origins, restore_site, run_checked, run_logged, start_origins
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("X608", "--recover")
def test_forced_recovery_revives_used_join_token(cluster, tmp_path):
    """The origin returns to a disk from before the token's use."""
    origin, token = cluster.origins[0], invite_edge(cluster, "partner").strip()
    cluster.kill_node(origin)
    shutil.copytree(origin["data_directory"], tmp_path / "disk", ignore=shutil.ignore_patterns("*.sock"))
    start_origins(cluster)
    assert_joins(cluster, token, "partner")
    if not IS_CONTROL:
        erase_origins(cluster)
        shutil.copytree(tmp_path / "disk", origin["data_directory"])
        start_origins(cluster)
        run_checked(cluster, "recover", "--accept-data-loss")
    assert join_site(cluster, token, "second", "--timeout=5s").returncode == 1


@pytest.mark.bug("X608")
def test_restore_revives_used_join_token(cluster, tmp_path):
    token = invite_edge(cluster, "partner").strip()
    run_checked(cluster, "backup", tmp_path / "backup")
    assert_joins(cluster, token, "partner")
    edge = start_joined_edge(cluster, "partner")
    if not IS_CONTROL:
        log_line(restore_site(cluster, tmp_path / "backup").output)
    require_condition(fetch_when_available(cluster, "/hello.txt", edge=edge)[0] == 200, "the edge does not serve")
    run_logged(cluster, "edges list")
    result = join_site(cluster, token, "second", "--timeout=5s")
    if result.returncode == 0:
        cluster.kill_node(edge)
        second_edge = start_joined_edge(cluster, "second")
        log_line("status through the second key:", fetch_when_available(cluster, "/hello.txt", edge=second_edge)[0])
    assert result.returncode == 1, result.stdout
