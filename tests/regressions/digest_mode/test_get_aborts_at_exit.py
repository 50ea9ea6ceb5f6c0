"""DIG-3 and SEC-10: `get` exits with 7 for a 404, and does not crash.

Trigger: the thread that opens the content connection is descheduled until the process has begun to exit. Here strace
delays `getrandom` and `exit_group`.
Got: SIGABRT, because AWS-LC aborts if a thread first asks for random bytes after the library's destructor.

--control delays only `getrandom`.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster
from regressions.support.programs import run_text_program


@pytest.mark.bug("X40")
def test_get_aborts_at_exit():
    with Cluster() as cluster:
        cluster.publish_files({"present": b"content"})
        command = ["strace", "-f", "-o", "/dev/null", "-e", "inject=getrandom:delay_exit=300ms"]
        if not IS_CONTROL:
            command += ["-e", "inject=exit_group:delay_enter=2s"]
        command += [BINARY, "get", "--cacert", cluster.ca_certificate, "-o", cluster.directory / "output"]
        results = [run_text_program(*command, f"https://localhost:{cluster.edges[0]['port']}/absent") for _ in range(3)]
        require_condition(all("404" in result.stdout for result in results), f"`get` reported no 404: {results}")
    exit_codes = [result.returncode for result in results]
    assert set(exit_codes) == {7}, f"`get` ended with {exit_codes}"
