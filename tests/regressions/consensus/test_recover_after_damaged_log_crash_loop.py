"""REP-8, SEC-10, AVL-7: `recover --accept-data-loss` crashes the only origin with a catalog, which then never starts again.

Trigger: one origin (or three with --three, two of which lose their disks), default settings. The catalog has a snapshot.
The first sector of catalog/log is zeroed. The origin reports the damage and suggests `recover --accept-data-loss`.

Expected: the site continues from the intact snapshot.
Got: the origin panics ("inverted log order in log store") after it has written a bad entry, and panics at every later start.

--control zeroes a later sector of the log instead.
"""

import re
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("X9")
@pytest.mark.bug("X9", "--three")
def test_recover_after_damaged_log_crash_loop():
    with ConsensusCluster(3 if "--three" in ARGUMENTS else 1, 1) as cluster:
        survivor = cluster.origins[0]
        catalog_directory = Path(survivor["data_directory"], "catalog")
        cluster.publish_files({f"pool/{index:0200}": b"x" for index in range(6000)})
        require_condition(wait_until((catalog_directory / "snapshot").exists, 20), "no snapshot was written")
        time.sleep(1)
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins[1:]:
            cluster.erase_disk(origin)
        with open(catalog_directory / "log", "r+b") as log:
            log.seek(8192 if IS_CONTROL else 0)
            log.write(bytes(512))
        for origin in cluster.origins:
            cluster.start_node(origin)
        time.sleep(2)
        log_line("origins list:", cluster.list_origins()["problem"])
        result = cluster.run_command("recover", "--accept-data-loss")
        log_line(f"recover: exit {result.returncode}: {result.output[:100]}")

        exit_count = 0
        for _ in range(3):
            if wait_until(lambda: not cluster.list_pids(survivor), 3):
                exit_count += 1
                cluster.start_node(survivor)
        for line in re.findall(r"panicked at .*\n.*", Path(survivor["log"]).read_text())[:1]:
            log_line(line)
        status = cluster.fetch_until_answered("/hello.txt", 10)[0]
        assert exit_count == 0 and status == 200, (
            f"recover exited {result.returncode}; {survivor['name']} exited {exit_count} times; GET /hello.txt gave {status}"
        )
