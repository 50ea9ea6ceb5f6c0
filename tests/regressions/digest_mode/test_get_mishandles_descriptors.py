"""DIG-2, DIG-3: `get --output /dev/fd/N` fails in three ways that release 0.3.0 does not.

Each argument selects a case; the default is all.
  closed:       the caller has not passed descriptor N, as after `sudo` or Python's `close_fds`. Expected: exit 1.
                Got: exit 0 for N = 6 to 8. The file went into the process's own signal socket.
  nonblocking:  N is a pipe with `O_NONBLOCK`, and its reader starts after 1 s. Expected: the whole file.
                Got: exit 1 with EAGAIN after 64 KiB. `/dev/stdout` fails in the same way.
  parent:       the output is `/proc/$$/fd/3` of a shell with `3>>FILE`, and the answer is 404. Expected: FILE is unchanged.
                Got: FILE is empty.
--control uses descriptors from 100 on, a blocking pipe, and `/dev/fd/3`.
"""

import os
import subprocess
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import BINARY, MIB, Cluster, create_content
from regressions.support.programs import run_program


def check_closed(command, url, directory):
    numbers = range(100, 110) if IS_CONTROL else range(3, 13)
    results = {number: run_program(*command, f"{url}/hello.txt", "-o", f"/dev/fd/{number}") for number in numbers}
    successes = [number for number, result in results.items() if result.returncode == 0]
    return successes and f"exit 0 for the closed descriptors {successes}"


def check_parent(command, url, directory):
    path = directory / "output"
    path.write_text("earlier content\n")
    script = f'exec 3>>"$0"; "$@" -o {"/dev" if IS_CONTROL else "/proc/$$"}/fd/3; exit $?'
    run_program("sh", "-c", script, path, *command, f"{url}/absent")
    return not path.read_text() and "a 404 emptied the file"


@pytest.mark.bug("W39")
def test_get_mishandles_descriptors():
    CONTENT = create_content(1, 4 * MIB)

    def check_nonblocking(command, url, directory):
        reader, writer = os.pipe()
        os.set_blocking(writer, IS_CONTROL)
        process = subprocess.Popen([*command, f"{url}/image", "-o", f"/dev/fd/{writer}"], pass_fds=[writer])
        os.close(writer)
        time.sleep(1)
        with os.fdopen(reader, "rb") as stream:
            received = stream.read()
        return (process.wait(), received) != (0, CONTENT) and f"exit {process.returncode} after {len(received)} bytes"

    CHECKS = {"closed": check_closed, "nonblocking": check_nonblocking, "parent": check_parent}
    with Cluster() as cluster:
        cluster.publish_files({"image": CONTENT})
        command, url = (
            [BINARY, "get", "--cacert", cluster.ca_certificate],
            f"https://localhost:{cluster.edges[0]['port']}",
        )
        cases = [argument for argument in ARGUMENTS if argument != "--control"] or CHECKS
        failures = {case: error for case in cases if (error := CHECKS[case](command, url, cluster.directory))}
    assert not failures, f"failed cases: {failures}"
