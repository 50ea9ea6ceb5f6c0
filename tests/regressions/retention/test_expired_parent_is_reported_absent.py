"""PUB-13: a path of an expired archive must be reported as not retained, not as absent.

Trigger: /pub only leads to the archive /pub/a, whose content in generation N has expired. /b retains N.
Expected: `rollback N --prefix /pub` says "not retained". Got: "/pub is not in generation N; `splitkey remove` withdraws it".
--control names /pub/a.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_generation
from regressions.support.waiting import wait_until


@pytest.mark.bug("W120")
def test_expired_parent_is_reported_absent():
    prefix = "/pub/a" if IS_CONTROL else "/pub"
    with Cluster(origin_settings=["publishing.minimum_retention=1s", "publishing.retained_generations=1"]) as cluster:
        cluster.publish_files({"index": b"1"}, "--prefix", "/pub/a")
        cluster.publish_files({"index": b"1"}, "--prefix", "/b")
        generation = get_generation(cluster)
        cluster.publish_files({"index": b"2"}, "--prefix", "/pub/a")
        has_expired = lambda: cluster.run_command("ls", "/pub/a", "--generation", generation).returncode != 0
        require_condition(wait_until(has_expired, 30), f"/pub/a retains generation {generation}")
        for arguments in [
            ("rollback", generation, "--prefix", prefix),
            ("rollback", generation, "--prefix", prefix, "--nested-archives", "keep"),
            ("ls", prefix, "--generation", generation),
            ("export", cluster.directory / "export", "--prefix", prefix, "--generation", generation),
        ]:
            result = cluster.run_command(*arguments)
            assert result.returncode == 1 and "not retained" in result.output, f"{arguments}: {result.output}"
