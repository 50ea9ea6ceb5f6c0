"""K11 (P3, REP-1): with `consensus.read_group_lease`, a region that was suspended serves a replaced file.

Trigger: five origins in two regions, with a lease of 8 s. The two origins of one region are suspended: they get SIGSTOP,
and a preloaded library (needs cc) hides that time from CLOCK_MONOTONIC, as a suspension does. The others dissolve the
group and confirm a publish. The two then resume before their links to the other region do.

Expected: the new file, or a refusal.
Got: 200 with the replaced file.

--control lets their clocks run during the pause.
"""

import itertools
import os
import signal
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.waiting import wait_until

CLOCK_LIBRARY_SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned char *suspended_seconds;
__attribute__((constructor)) static void map_offset_file(void) {
    suspended_seconds = mmap(0, 1, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_MONOTONIC && suspended_seconds) time->tv_sec -= *suspended_seconds;
    return result;
}
"""


@pytest.mark.bug("W15")
def test_suspended_region_with_lease():
    with ConsensusCluster(
        5, 1, origin_settings=["consensus.read_group_lease=8s", "workers=1"], dev_arguments=["--origin-regions", "2"]
    ) as cluster:

        def list_groups():
            return cluster.list_origins()["read_groups"]

        suspended = min(
            (
                [origin for origin in cluster.origins if origin["region"] == other["region"]]
                for other in cluster.origins
            ),
            key=len,
        )
        running = [origin for origin in cluster.origins if origin not in suspended]
        proxies, offset_file, environment = (
            cluster.route_through_proxies(),
            cluster.directory / "clock-offset",
            cluster.environment,
        )
        offset_file.write_bytes(bytes(1))
        library = str(cluster.directory / "clock.so")
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=CLOCK_LIBRARY_SOURCE, text=True, check=True
        )
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in suspended + running:
            cluster.environment = (
                environment
                if origin in running
                else {**environment, "LD_PRELOAD": library, "CLOCK_OFFSET_FILE": str(offset_file)}
            )
            cluster.start_node(origin)
        for origin in cluster.origins:
            cluster.wait_until_ready(origin)
        cluster.attach_edge(cluster.edges[0], suspended)
        cluster.admin_config = cluster.create_admin_config(running)
        require_condition(
            wait_until(lambda: all(cluster.get_metrics(origin, "in_read_group") for origin in suspended), 20),
            "no read group formed",
        )
        cluster.publish_files({"file": b"old"})
        require_condition(cluster.fetch_until_answered("/file", 10)[1] == b"old", "the region does not serve")
        time.sleep(2)

        pids = [cluster.list_pids(origin)[0] for origin in suspended]
        for left, right in itertools.product(suspended, running):
            set_link(proxies, left, right, False)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        suspension_time = time.monotonic()
        require_condition(wait_until(lambda: len(list_groups()) == 1, 60), "the silent group was not dissolved")
        log_line(cluster.publish_files({"file": b"new"}).output)
        if not IS_CONTROL:
            with open(offset_file, "r+b") as file:
                file.write(bytes([int(time.monotonic() - suspension_time)]))
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        status, body, _ = cluster.fetch_until_answered("/file", 8)
        assert body != b"old", f"GET /file in the resumed region gave {status} {body[:23]!r}"
