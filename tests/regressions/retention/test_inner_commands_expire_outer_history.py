"""PUB-18, PUB-24: the commands of an inner archive must not use up the history of the enclosing one.

Trigger: /pub is published twice. A job then publishes /pub/nightly/build and removes it again, 12 times, with a
`max_generations` of 20 (1,000 by default). Each command changes whether /pub/nightly is an empty directory of /pub.
Expected: /pub can be rolled back. Got: "not retained", seconds after its publish.

--scoped uses a credential for that prefix, which removes its archive and then sets and releases a hold.
--control only publishes.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import enroll_publisher, get_generation, get_history, run_checked
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until

PREFIX = "/pub/nightly/build"


@pytest.mark.bug("L91")
@pytest.mark.bug("L91", "--scoped")
def test_inner_commands_expire_outer_history():
    is_scoped = "--scoped" in ARGUMENTS
    with Cluster(origin_settings=["publishing.max_generations=20"]) as cluster:
        config = enroll_publisher(cluster, "nightly", PREFIX) if is_scoped else None
        cluster.publish_files({"index": b"good"}, "--prefix", "/pub")
        target = get_generation(cluster)
        cluster.publish_files({"index": b"bad"}, "--prefix", "/pub")
        for index in range(12):
            write_files(cluster.directory / "build", {"log": b"%d" % index})
            run_checked(cluster, "publish", cluster.directory / "build", "--prefix", PREFIX, config=config)
            commands = ["archives remove", "hold", "hold --release"] if is_scoped else ["remove"]
            for command in ["hold", "hold --release"] if IS_CONTROL else commands:
                run_checked(cluster, command, PREFIX, config=config)
        # The limit is for each archive: / has one generation, /pub two, and the job at most 20.
        is_within_limit = lambda: len(get_history(cluster)["generations"]) <= 1 + 2 + 20
        require_condition(wait_until(is_within_limit, 30), "max_generations is not applied")
        result = cluster.run_command("rollback", target, "--prefix", "/pub", "--nested-archives", "keep")
        assert result.returncode == 0, result.output
        assert fetch_path(cluster, "/pub/index")[-1] == b"good"
