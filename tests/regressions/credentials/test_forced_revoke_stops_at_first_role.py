"""CRED-2, EXC-30: while a read group is silent, `revoke --force` does not revoke an edge.

Trigger: both origins of one region are down, and the operator runs `revoke EDGE --force`, up to three times.
Expected, as under 0.3.0 and in docs/replication.md: it "takes effect in the reachable regions even then, but reports a failure".
Got: the same failure, but only the role `admin` is revoked, and the edge keeps serving.

--control leaves out --force.
"""

import time
import tomllib
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("X37")
def test_forced_revoke_stops_at_first_role():
    with Cluster(origin_count=5, edge_count=2, dev_arguments=("--origin-regions", "2")) as cluster:
        regions = [tomllib.loads(Path(origin["config"]).read_text())["region"] for origin in cluster.origins]
        silent_region = min(regions, key=regions.count)
        deadline = time.monotonic() + 30
        while not all(region in cluster.run_command("origins list").stdout for region in set(regions)):
            require_condition(time.monotonic() < deadline, "the read groups do not form")
            time.sleep(0.2)
        time.sleep(2)
        for origin, region in zip(cluster.origins, regions, strict=True):
            if region == silent_region:
                cluster.kill_node(origin)
        time.sleep(3)

        revoked_edge, other_edge = cluster.edges
        statuses = []
        while len(statuses) < 3 and set(statuses) <= {200}:
            result = cluster.run_command("revoke", revoked_edge["name"], *([] if IS_CONTROL else ["--force"]))
            log_line(result.returncode, result.duration, result.output)
            time.sleep(2)
            statuses.append(fetch_when_available(cluster, "/hello.txt", timeout=2, edge=revoked_edge)[0])
        require_condition(fetch_when_available(cluster, "/hello.txt", edge=other_edge)[0] == 200, "the site is down")
    assert statuses[0] != 200, f"statuses through the edge after each `revoke`: {statuses}"
