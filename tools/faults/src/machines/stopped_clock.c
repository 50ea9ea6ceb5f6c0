// Preloaded into a node, this hides its pauses from its monotonic clock, as the suspension of a
// virtual machine does. STOPPED_CLOCK_FILE holds the nanoseconds to hide, as a native int64_t.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static const int64_t no_offset = 0;
static const volatile int64_t *offset = &no_offset;

__attribute__((constructor)) static void map_offset(void) {
    offset = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED,
                  open(getenv("STOPPED_CLOCK_FILE"), O_RDONLY | O_CLOEXEC), 0);
    if (offset == MAP_FAILED) abort();
}

static struct timespec add_nanoseconds(struct timespec time, int64_t nanoseconds) {
    __int128 sum = (__int128)time.tv_sec * 1000000000 + time.tv_nsec + nanoseconds;
    return (struct timespec){sum / 1000000000, sum % 1000000000};
}

// Rust's timed waits pass the kernel a deadline on the monotonic clock.
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    static long (*next)(long, ...);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    struct timespec deadline;
    if (number == SYS_futex && (b & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && d) {
        deadline = add_nanoseconds(*(struct timespec *)d, *offset);
        d = (long)&deadline;
    }
    return next(number, a, b, c, d, e, f);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*next)(clockid_t, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    if (clock != CLOCK_MONOTONIC) return next(clock, time);
    // A pause between the two reads would move the clock backward.
    int64_t hidden;
    do {
        hidden = *offset;
        next(clock, time);
    } while (hidden != *offset);
    *time = add_nanoseconds(*time, -hidden);
    return 0;
}
