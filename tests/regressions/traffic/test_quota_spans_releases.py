"""TRF-3: a client has one quota while origins of release 0.5.0 and of this one exchange their counts, and after the upgrade."""

import os
import time
from pathlib import Path

import pytest

from regressions.support.cluster import BINARY, MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path

pytestmark = pytest.mark.usefixtures("single_utc_day")

# Ten times the interval at which origins share their counts, which no metric shows.
EXCHANGE_SECONDS = 2


def fetch_statuses(cluster, request_count):
    statuses = []
    for _ in range(request_count):
        statuses.append(fetch_path(cluster, "/package")[0])
        time.sleep(EXCHANGE_SECONDS)
    return statuses


def upgrade_origin(cluster, origin):
    cluster.kill_node(origin)
    cluster.start_node(origin)
    for node in cluster.origins + cluster.edges:
        cluster.wait_until_ready(node)
    time.sleep(EXCHANGE_SECONDS)


@pytest.mark.bug("H643")
def test_quota_spans_releases():
    with Cluster(origin_count=3, binary=Path(os.environ["SPLITKEY_0_5"]).resolve()) as cluster:
        cluster.publish_files({"package": create_content(1, MIB)})
        rules_path = cluster.directory / "rules.toml"
        rules_path.write_text('[[rule]]\nname = "quota"\naction = "limit"\nbytes_per_day = "9 MiB"\n')
        run_checked(cluster, "rules", rules_path)
        time.sleep(EXCHANGE_SECONDS)
        cluster.program = BINARY
        for origin in cluster.origins[:2]:
            assert fetch_statuses(cluster, 3) == [200] * 3
            upgrade_origin(cluster, origin)
        assert fetch_statuses(cluster, 6) == [200] * 3 + [403] * 3
        upgrade_origin(cluster, cluster.origins[2])
        assert fetch_statuses(cluster, 3) == [403] * 3
