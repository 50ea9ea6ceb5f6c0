"""Adjustable clocks for a node's process."""

import subprocess
import sys
import tempfile
from pathlib import Path

CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile long *offset_seconds;
static long (*real_syscall)(long, ...);
__attribute__((constructor)) static void map_offset_file(void) {
    offset_seconds = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
}
static long get_offset(clockid_t clock) {
    int is_wall = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
    int is_monotonic = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME;
    return offset_seconds && (is_wall || (is_monotonic && SHIFTS_MONOTONIC)) ? *offset_seconds : 0;
}
long syscall(long number, ...) {
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    // Rust's timed waits pass a deadline of the shifted clock, which the kernel compares with the real one.
    struct timespec deadline;
    if (number == SYS_futex && ((int)arguments[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && arguments[3]) {
        deadline = *(struct timespec *)arguments[3];
        deadline.tv_sec -= get_offset(CLOCK_MONOTONIC);
        if (deadline.tv_sec < 0) deadline.tv_sec = 0;
        arguments[3] = (long)&deadline;
    }
    if (!real_syscall) real_syscall = dlsym(RTLD_NEXT, "syscall");
    return real_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0) time->tv_sec += get_offset(clock);
    if (result == 0 && clock == CLOCK_REALTIME && (time->tv_nsec += LEAD_NANOSECONDS) >= 1000000000)
        time->tv_nsec -= 1000000000, time->tv_sec++;
    return result;
}
"""


class AdjustableClock:
    """Restarts `origins` with a preloaded library (needs cc) that adds an offset to their wall clocks.

    With `shifts_monotonic`, it shifts their monotonic clocks too, so the offset may only grow. Unlike libfaketime,
    the library takes no lock. The wall clocks are always ahead by `lead_nanoseconds`, which must be less than a second.
    """

    def __init__(self, cluster, origins, shifts_monotonic=False, lead_nanoseconds=0):
        directory = Path(tempfile.mkdtemp(prefix="clock-", dir=cluster.directory))
        self.offset_file, library, environment = directory / "offset", directory / "clock.so", cluster.environment
        self.offset_file.write_bytes(bytes(8))
        definitions = [f"-DSHIFTS_MONOTONIC={shifts_monotonic:d}", f"-DLEAD_NANOSECONDS={lead_nanoseconds}"]
        subprocess.run(
            ["cc", *definitions, "-shared", "-fPIC", "-o", library, "-x", "c", "-"],
            input=CLOCK_LIBRARY_SOURCE,
            text=True,
            check=True,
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
