"""TRF-1: `block` and `unblock` exit with 0 while a region that is cut off keeps serving by the former list.

Trigger: two of five origins form a read group, and lose the other three. Such a region keeps serving. The edge reaches all
origins, and the site unblocks a client. With `--block`, the edge uses only that region, and the site blocks the client.
Expected: the change is in force within a second, or the command reports the silent group, as `revoke` and `rules` do.
Got: exit code 0 and no warning. The region's origins keep resetting the unblocked client, which the edge has admitted.
With `--block`, the blocked client keeps downloading.
--control has no partition.
"""

import collections
import http.client
import itertools
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until


def fetch_outcome(cluster):
    try:
        return fetch_path(cluster, "/hello.txt", timeout=5)[0]
    except (OSError, http.client.HTTPException):
        return "reset"


@pytest.mark.bug("B626", xfail=True)
@pytest.mark.bug("B626", "--block", xfail=True)
def test_cut_off_region_keeps_former_blocks():
    command = "block" if "--block" in ARGUMENTS else "unblock"
    with ConsensusCluster(origin_count=5) as cluster:
        near_origins, far_origins = cluster.origins[:3], cluster.origins[3:]
        for origin in cluster.origins:
            cluster.edit_config(origin, r"\A", f'region = "{"far" if origin in far_origins else "near"}"\n')
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        require_condition(wait_until(lambda: len(cluster.list_origins()["read_groups"]) == 2, 30), "no read groups")
        if command == "block":
            cluster.attach_edge(cluster.edges[0], far_origins)
        else:
            run_checked(cluster, "block", "127.0.0.1")
        time.sleep(3)
        for near_origin, far_origin in itertools.product(near_origins, far_origins):
            set_link(proxies, near_origin, far_origin, is_up=IS_CONTROL)
        time.sleep(4)
        result = cluster.run_command(command, "127.0.0.1", config=cluster.create_admin_config(near_origins))
        time.sleep(8)
        outcomes = collections.Counter(fetch_outcome(cluster) for _ in range(40))
        log_line(f"{command} exited with {result.returncode}: {result.output}; the client got {dict(outcomes)}")
        if result.returncode == 0 and "far" not in result.output:
            assert outcomes[200 if command == "block" else "reset"] == 0, f"8 s after {command}: {dict(outcomes)}"
