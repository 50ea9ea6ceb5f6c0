"""BAK-1, PUB-22: while one origin runs 0.5.0, `backup` fails whenever that origin answers first, and tries no other.

--control upgrades all three origins.

The bug was found with an earlier release in the place of 0.5.0.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, Cluster, get_release_binary
from regressions.support.commands import install_binary, run_checked


@pytest.mark.bug("B23")
def test_backup_fails_during_upgrade():
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_5")) as cluster:
        install_binary(cluster, BINARY)
        for origin in cluster.origins[0 if IS_CONTROL else 1 :]:
            run_checked(cluster, "restart", config=origin["config"])
        results = [cluster.run_command("backup", cluster.directory / "backup") for _ in range(30)]
    failures = [result.output for result in results if result.returncode]
    assert not failures, f"{len(failures)} of 30 backups failed {failures[:1]}"
