"""Adjustable wall clock for a node's process."""

import subprocess
import sys

CLOCK_LIBRARY_SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_seconds;
__attribute__((constructor)) static void map_offset_file(void) {
    offset_seconds = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) && offset_seconds) time->tv_sec += *offset_seconds;
    return result;
}
"""


class AdjustableClock:
    """Restarts `origins` with a preloaded library (needs cc) that adds an offset to their CLOCK_REALTIME only."""

    def __init__(self, cluster, origins):
        self.offset_file, library, environment = (
            cluster.directory / "clock-offset",
            cluster.directory / "clock.so",
            cluster.environment,
        )
        self.offset_file.write_bytes(bytes(8))
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=CLOCK_LIBRARY_SOURCE, text=True, check=True
        )
        cluster.environment = self.environment = {
            **environment,
            "LD_PRELOAD": str(library),
            "CLOCK_OFFSET_FILE": str(self.offset_file),
        }
        for origin in origins:
            cluster.kill_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        cluster.environment = environment

    def set_offset(self, seconds):
        with open(self.offset_file, "r+b") as file:
            file.write(seconds.to_bytes(8, sys.byteorder, signed=True))
