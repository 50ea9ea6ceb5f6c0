"""PUB-1, PUB-2 (X40): a command that has printed its result ends with SIGABRT instead of its exit code.

Trigger: a runtime thread is in the TLS handshake with another origin while `exit` runs aws-lc's destructors, which
lock its random generator. Unaided, that hits one command in several thousand on a busy machine with 8 origins;
`--unaided` runs commands until then, for at most 3 minutes. By default a preloaded library, which only sleeps as
preempted threads would, makes it near certain. `--control` keeps the library, and has one origin and so one handshake.
"""

import collections
import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster, write_files

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int pthread_rwlock_rdlock(void *lock) {
    if (gettid() != getpid() && gettid() % 4 == 0) usleep(50000);
    return ((int (*)(void *))dlsym(RTLD_NEXT, "pthread_rwlock_rdlock"))(lock);
}
__attribute__((destructor)) static void delay_exit(void) { usleep(300000); }
"""
IS_UNAIDED = "--unaided" in ARGUMENTS


@pytest.mark.bug("X40")
def test_command_aborts_at_exit():
    with Cluster(1 if IS_CONTROL else 8, origin_settings=["workers=1"]) as cluster:
        source, results, indexes = cluster.directory / "source", [], itertools.count()
        write_files(source, {"file": b"content"})
        if not IS_UNAIDED:
            library = cluster.directory / "delay.so"
            compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
            subprocess.run(compiler, input=LIBRARY_SOURCE, text=True, check=True)
            cluster.environment["LD_PRELOAD"] = str(library)
        deadline = time.monotonic() + (180 if IS_UNAIDED else 20)

        def run_publishes(_):
            while time.monotonic() < deadline and not any(result.returncode for result in results):
                results.append(cluster.run_command("publish", source, "--prefix", f"/archive-{next(indexes)}"))

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(run_publishes, range(3)))
        failures = [result.output for result in results if result.returncode]
        exit_codes = dict(collections.Counter(result.returncode for result in results))
        assert not failures, f"counts by exit code: {exit_codes}; output of the first failure: {failures[:1]}"
