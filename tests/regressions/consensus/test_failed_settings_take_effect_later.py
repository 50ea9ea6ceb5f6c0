"""PUB-2, HTTP-7: `settings` does not exit 1 for a change that takes effect afterwards.

Trigger: two origins of three cannot write their logs during the command, and can afterwards.
Expected: exit 4, because the leader has the entry. Got: exit 1, and the settings changed later.
--control lets them write.
"""

import resource

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_settings_command
from regressions.support.consensus import PipedLogCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("B14")
def test_failed_settings_take_effect_later():
    with PipedLogCluster(3, 1) as cluster:
        cluster.restart_origins()
        cluster.publish_files({"file": b"content"})
        leader = cluster.find_leader()
        followers = [] if IS_CONTROL else [origin for origin in cluster.origins if origin is not leader]
        cluster.admin_config = cluster.create_admin_config([leader])
        for origin in followers:
            cluster.set_file_size_limit(origin, 0)
        result = run_settings_command(cluster, '[[location]]\nprefix = "/"\nlistings = false\n')
        for origin in followers:
            cluster.set_file_size_limit(origin, resource.RLIM_INFINITY)
        has_changed = wait_until(lambda: cluster.fetch_path("/")[0] == 403, 10)
    assert result.returncode in (0, 4) or not has_changed, (
        f"the settings have changed: {has_changed}; exit {result.returncode}: {result.output}"
    )
