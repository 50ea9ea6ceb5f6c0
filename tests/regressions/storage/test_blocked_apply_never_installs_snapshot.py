"""CAT-3, AVL-7: an origin that needs an unreadable page and has fallen behind the log never catches up.

Trigger: three origins with a short history. One page of a follower is damaged, and a publish needs it. The follower is
paused before its next repair, while further publishes make the others purge their logs and collect that page.
Expected: "The origin answers 503 until it has copied another origin's state, which starts after 3 s"
(docs/catalog-storage.md).
Got: the leader's snapshot waits behind the entry that cannot be applied, and each copied state is rejected because the
log lacks its last entry. Every request gets 503 until the origin is restarted.

--control leaves the page intact.
"""

import contextlib
import signal
import sqlite3
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

SETTINGS = ["publishing.minimum_retention=0s", "publishing.retained_generations=1", "publishing.audit_interval=1h"]
DAMAGED_NAME = "package-0250"


def run_statement(origin, statement, parameter):
    path = Path(origin["data_directory"], "catalog/pages-1/pages.sqlite")
    with contextlib.closing(sqlite3.connect(path, timeout=20)) as database, database:
        return database.execute(statement, [parameter]).fetchall()


def create_filler(version):
    return {f"filler/{index // 2}/{index:0200}": b"%d" % version for index in range(6000)}


@pytest.mark.bug("H622", xfail=True)
def test_blocked_apply_never_installs_snapshot():
    with ConsensusCluster(3, 1, origin_settings=SETTINGS) as cluster:
        leader = cluster.find_leader()
        follower, other = (origin for origin in cluster.origins if origin is not leader)
        cluster.attach_edge(cluster.edges[0], [follower])
        cluster.admin_config = cluster.create_admin_config([leader])
        cluster.publish_files({f"pool/package-{index:04}": b"first" for index in range(500)})
        cluster.publish_files(create_filler(0))
        time.sleep(3)
        # After a start, no page is in memory.
        cluster.stop_node(follower)
        cluster.start_node(follower)
        cluster.wait_until_ready(follower)
        time.sleep(3)

        query = "SELECT hash FROM pages WHERE instr(record, ?) AND substr(record, 1, 1) = x'00' ORDER BY id LIMIT 1"
        ((page_hash,),) = run_statement(follower, query, DAMAGED_NAME.encode())
        if not IS_CONTROL:
            run_statement(follower, "UPDATE pages SET record = zeroblob(500) WHERE hash = ?", page_hash)
        # Repairs start at whole seconds.
        time.sleep(1.1 - time.time() % 1)
        publish = cluster.start_publish({f"pool/{DAMAGED_NAME}": b"second"})
        has_read_error = wait_until(lambda: "cannot read page" in Path(follower["log"]).read_text(), 2, 0.002)
        cluster.signal_node(follower, signal.SIGSTOP)
        require_condition(has_read_error or IS_CONTROL, "the follower has not read the damaged page")
        require_condition(publish.wait() == 0, publish.stdout.read())
        # A purge keeps the last 32 entries.
        for version in range(20):
            cluster.publish_files({"small": b"%d" % version})
        for version in range(1, 40):
            cluster.publish_files(create_filler(version))
            time.sleep(1)
            query = "SELECT 1 FROM pages WHERE hash = ?"
            if version >= 3 and not any(run_statement(origin, query, page_hash) for origin in (leader, other)):
                break
        else:
            require_condition(False, "the other origins have not collected the page")
        cluster.signal_node(follower, signal.SIGCONT)

        is_ready = wait_until(lambda: cluster.is_ready(follower), 20)
        status, body, _ = cluster.fetch_until_answered(f"/pool/{DAMAGED_NAME}", 5)
        log = "\n".join(Path(follower["log"]).read_text().splitlines()[-4:])
        assert is_ready and (status, body) == (200, b"second"), f"{follower['name']} answers {status}; its log:\n{log}"
