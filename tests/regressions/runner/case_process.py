"""pytest plugin of the process that runs one case inside its namespaces."""

import os
import resource
import signal
import sys

import pytest

from regressions.runner.verdict import FAIL_STATUS, PASS_STATUS

phase_statuses = {}


def pytest_configure():
    os.umask(0o022)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))


def is_verdict(item, call):
    """Only an `assert` or `pytest.fail` in the test's own file is a verdict. One in a support module is a crash."""
    if call.when != "call" or not call.excinfo.errisinstance((AssertionError, pytest.fail.Exception)):
        return False
    return call.excinfo.traceback.filter(call.excinfo)[-1].path == item.path


def pytest_runtest_makereport(item, call):
    if call.excinfo is None:
        phase_statuses[call.when] = PASS_STATUS
    else:
        phase_statuses[call.when] = FAIL_STATUS if is_verdict(item, call) else pytest.ExitCode.TESTS_FAILED


def pytest_sessionfinish(session):
    has_verdict = phase_statuses.get("setup") == phase_statuses.get("teardown") == PASS_STATUS
    session.exitstatus = phase_statuses["call"] if has_verdict else pytest.ExitCode.TESTS_FAILED
