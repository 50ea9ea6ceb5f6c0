"""OPS-1, AVL-1, REP-12: with one voter's disk refusing writes, `restart` of the leader is accepted and stops the whole site.

Trigger: three origins, default settings. One follower's disk refuses writes (RLIMIT_FSIZE, so EFBIG); the site serves and
publishes, and every /ready is 200. The operator runs `splitkey restart` on the leader.

Expected: the restart is refused, and the site keeps serving.
Got: it proceeds and never finishes, and every request to every origin gets 503 for as long as that disk refuses writes.

--control leaves out the disk fault.
"""

import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import PipedLogCluster


@pytest.mark.bug("H8")
def test_restart_with_unwritable_voter_stops_site():
    with PipedLogCluster(3, 1) as cluster:
        leader = cluster.find_leader()
        if not IS_CONTROL:
            cluster.set_file_size_limit(next(origin for origin in cluster.origins if origin is not leader), 0)
        log_line(cluster.publish_files({"file": b"content"}).output)
        time.sleep(5)
        log_line("ready:", list(map(cluster.is_ready, cluster.origins)))
        require_condition(
            cluster.fetch_until_answered("/hello.txt", 5)[0] == 200 and cluster.find_leader() is leader,
            "the cluster changed before the restart",
        )

        result = cluster.run_command("restart", "--timeout", "30s", config=leader["config"])
        log_line(f"restart: exit {result.returncode}: {result.output}")
        statuses = collections.Counter(cluster.fetch_path("/hello.txt")[0] for _ in range(12))
        assert statuses[200] > 0 and ("restart refused" in result.output) != IS_CONTROL, (
            f"restart exited {result.returncode}; statuses of GET /hello.txt {dict(statuses)}; roles {cluster.get_roles()}"
        )
