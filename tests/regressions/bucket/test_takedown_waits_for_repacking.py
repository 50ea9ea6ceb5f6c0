"""BKT-5: a takedown's object is deleted only after all unrelated packs are rewritten, and after a pause of four times that.

The bucket answers in 100 ms, and 100 packs have lost most of their files. The round of one takedown rewrites them one by one
first. The leader then pauses four times as long, up to `publishing.audit_interval`, and the next takedown waits for that. In
the control, no small file is removed.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.waiting import measure_wait_time

PACK_COUNT = 100


@pytest.mark.bug("B601", xfail=True)
def test_takedown_waits_for_repacking():
    secrets = {name: create_content(name, MIB) for name in ("first", "second", "third")}
    settings = ["publishing.minimum_retention=0s", "publishing.retained_generations=1"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        cluster.publish_files(secrets)
        keys = {name: server.find_keys(content)[0] for name, content in secrets.items()}
        for index in range(PACK_COUNT):
            cluster.publish_files(
                {f"kept/{index}": create_content(index, 100), f"old/{index}": create_content(-index - 1, 900)}
            )
        if not IS_CONTROL:
            run_checked(cluster, "remove", "/old")
        cluster.proxy.delay, durations = 0.1, {}
        for name, key in keys.items():
            run_checked(cluster, "takedown", f"/{name}")
            durations[name] = measure_wait_time(lambda key=key: key not in server.list_objects(), 70, 0.2)
        log_line(durations)
        assert all(duration is not None and duration < 20 for duration in durations.values()), durations
