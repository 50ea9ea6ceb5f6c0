"""REP-2, AVL-7: after the documented removal of an origin, a recovery waits for that origin forever.

Trigger: four origins, default settings. origin-3 is stopped and removed; origin-2 restarts once; origin-3 is then deleted
from every configuration file (replication.md: "No restart is needed"). Later origin-0 and origin-1 crash and start again.
With --replace no origin restarts in between: of three origins, origin-2 is removed, origin-3 is started and added, and
origin-2 is then deleted from the files.

Expected: the cluster resumes by itself, because all of its origins run and no file names the removed one.
Got: every request gets 503, and the origins report "recovery waits for" the removed origin.

--control edits the files before that restart or start.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("H10")
@pytest.mark.bug("H10", "--replace")
def test_recovery_waits_for_removed_origin():
    with ConsensusCluster(4, 1) as cluster:
        crashed = cluster.origins[:2]
        is_replacement = "--replace" in ARGUMENTS
        started, removed = reversed(cluster.origins[2:]) if is_replacement else cluster.origins[2:]

        def run_checked(*arguments, **options):
            result = cluster.run_command(*arguments, **options)
            log_line(result.output)
            require_condition(result.returncode == 0, f"{arguments} exited {result.returncode}")

        def edit_configs():
            for config in [cluster.admin_config] + [node["config"] for node in crashed + [started] + cluster.edges]:
                cluster.delete_origin_entry(config, removed["name"])
                require_condition(
                    removed["name"] not in Path(config).read_text(), f"{config} still names the removed origin"
                )

        if is_replacement:
            # Leaves a cluster of three, and an enrolled origin-3 with an empty disk that every file lists.
            run_checked("origins remove", started["name"])
            cluster.kill_node(started)
            cluster.erase_disk(started)

        run_checked("origins remove", removed["name"])
        cluster.kill_node(removed)
        if IS_CONTROL:
            edit_configs()
        if is_replacement:
            cluster.start_node(started)
            run_checked("origins add", started["name"], started["link_address"])
        else:
            run_checked("restart", config=started["config"])
        edit_configs()
        time.sleep(2)

        for origin in crashed:
            cluster.kill_node(origin)
        for origin in crashed:
            cluster.start_node(origin)
        status, _body, _ = cluster.fetch_until_answered("/hello.txt", 45)
        assert status == 200, f"GET /hello.txt gave {status}; origins list: {cluster.list_origins()['problem']}"
