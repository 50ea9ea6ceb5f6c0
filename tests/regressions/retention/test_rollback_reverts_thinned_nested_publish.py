"""PUB-13: `rollback` of an archive must not undo the publishes of an archive inside it.

Trigger: the inner job publishes once after the target. The outer job then writes into the inner archive until
thinning has expired that generation. --control omits the inner job's publish, so the rollback needs no option.
Bug: the rollback reverted the inner publish without a refusal, and also with `--nested-archives keep`.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_generation, get_history, run_checked
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until

# Thinning then keeps only the oldest version of each archive and its newest three.
SETTINGS = ["publishing.max_generations=4", "publishing.retained_generations=3"]


@pytest.mark.bug("L371")
def test_rollback_keeps_a_nested_publish_whose_generation_is_thinned():
    with Cluster(origin_settings=SETTINGS) as cluster:

        def list_generations():
            return {entry["generation"] for entry in get_history(cluster)["generations"]}

        cluster.publish_files({"Release": b"vulnerable"}, "--prefix", "/debian/security")
        cluster.publish_files({"Release": b"good"}, "--prefix", "/debian")
        target = get_generation(cluster)
        if not IS_CONTROL:
            cluster.publish_files({"Release": b"fixed"}, "--prefix", "/debian/security")
        for index in range(6):
            cluster.publish_files({"Release": b"bad", "security/trace": b"%d" % index}, "--prefix", "/debian")
        thinned = target + 2 if IS_CONTROL else target + 1
        require_condition(wait_until(lambda: thinned not in list_generations(), 30), f"{thinned} is retained")
        result = cluster.run_command("rollback", target, "--prefix", "/debian")
        if IS_CONTROL:
            assert result.returncode == 0, result.output
            return
        assert "contains the archive /debian/security" in result.output
        run_checked(cluster, "rollback", target, "--prefix", "/debian", "--nested-archives", "keep")
        assert fetch_path(cluster, "/debian/Release")[-1] == b"good"
        assert fetch_path(cluster, "/debian/security/Release")[-1] == b"fixed"
