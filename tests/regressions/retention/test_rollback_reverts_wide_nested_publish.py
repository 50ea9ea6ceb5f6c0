"""PUB-13: `rollback` of an archive must not undo the publishes of an archive inside it.

Trigger: the job at /debian/security passes `--immutable /debian/pool`, so its commands have the prefix /debian.
Expected: `rollback --prefix /debian` refuses, and `--nested-archives keep` leaves the inner archive. Got: both revert it.

--expired omits that option. Instead, the inner archive begins later, and `max_generations` expires its generation.
--control omits both.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_generation, get_history, run_checked
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("L90")
@pytest.mark.bug("L90", "--expired")
def test_rollback_reverts_wide_nested_publish():
    is_expired = "--expired" in ARGUMENTS and not IS_CONTROL
    options = [] if is_expired or IS_CONTROL else ["--immutable", "/debian/pool"]
    with Cluster(origin_settings=["publishing.max_generations=10"]) as cluster:
        cluster.publish_files({"Release": b"good", "pool/a.deb": b"a"}, "--prefix", "/debian")
        target = get_generation(cluster)
        if not is_expired:
            cluster.publish_files({"Release": b"vulnerable"}, "--prefix", "/debian/security/0", *options)
            target = get_generation(cluster)
        cluster.publish_files({"Release": b"fixed"}, "--prefix", "/debian/security/0", *options)
        inner_generation = get_generation(cluster)
        cluster.publish_files({"Release": b"bad"}, "--prefix", "/debian")
        if is_expired:
            for index in range(10):
                cluster.publish_files({"other": b"%d" % index}, "--prefix", "/debian/security/0")
            has_expired = lambda: all(
                own["generation"] != inner_generation for own in get_history(cluster)["generations"]
            )
            require_condition(wait_until(has_expired, 30), f"generation {inner_generation} is retained")
        if not is_expired:
            refused = cluster.run_command("rollback", target, "--prefix", "/debian")
            assert "contains the archive /debian/security/0" in refused.output
        run_checked(cluster, "rollback", target, "--prefix", "/debian", "--nested-archives", "keep")
        assert fetch_path(cluster, "/debian/Release")[-1] == b"good"
        assert fetch_path(cluster, "/debian/security/0/Release")[-1] == b"fixed"
