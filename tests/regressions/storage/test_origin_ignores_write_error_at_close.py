"""PUB-1: an origin confirms no blob whose write error arrives only at close(2), as on sshfs.

Trigger: a preloaded library (needs cc) makes `close` of a staged file zero its first bytes and fail with EIO.
Expected: the publishes fail. Got: exit 0 for content that the sole origin does not have.
--control leaves the library out.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int close(int descriptor) {
    char link[64], path[4096] = {0}, zeros[16] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int fails = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/blobs/staging/")
        && pwrite(descriptor, zeros, sizeof zeros, 0) > 0;
    int result = syscall(SYS_close, descriptor);
    return fails ? (errno = EIO, -1) : result;
}
"""


@pytest.mark.bug("L11")
def test_origin_ignores_write_error_at_close():
    with ConsensusCluster() as cluster:
        library, _origin, environment = cluster.directory / "close.so", cluster.origins[0], cluster.environment
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=LIBRARY_SOURCE, text=True, check=True
        )
        cluster.environment = environment if IS_CONTROL else {**environment, "LD_PRELOAD": str(library)}
        cluster.restart_origins()
        cluster.environment = environment
        lost_sizes = []
        for size in (20_000, MIB):
            content = create_content(size, size)
            exit_code = cluster.start_publish({str(size): content}, "--timeout", "1s").wait(90)
            if exit_code == 0 and cluster.fetch_path(f"/{size}")[1] != content:
                lost_sizes.append(size)
    assert not lost_sizes, f"sizes of the confirmed files that are not served: {lost_sizes}"
