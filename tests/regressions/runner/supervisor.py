"""pytest plugin that selects cases, and runs each in a process with its own network, mount and PID namespaces."""

import contextlib
import dataclasses
import os
import shlex
import subprocess
import sys
import tempfile

import pytest

from regressions.runner.costs import CostRecorder, measure_cost
from regressions.runner.verdict import FAIL_STATUS, PASS_STATUS
from regressions.support.case import ARGUMENTS_VARIABLE

TIMEOUT_SECONDS = 900
SETUP_SCRIPT = """
ip link set lo up
# aria2 and axel resolve no IPv4 name on a host whose only address is 127.0.0.1.
ip address add 127.0.0.2/8 dev lo
# Concurrent clusters would saturate one disk.
mount -t tmpfs case "$TMPDIR"
"$@"
exit  # The shell stays process 1, which reaps orphans.
"""
ISOLATION_COMMAND = [
    *["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"],
    *["bash", "-ec", SETUP_SCRIPT, "-"],
    # Linux shares the CPU between sessions, and each node has one. In the caller's, a case's proxies would starve.
    *["setsid", "--wait"],
    *["timeout", "--kill-after=10", str(TIMEOUT_SECONDS)],
]
UNUSED_PLUGINS = ["cacheprovider", "faulthandler", "logging", "threadexception", "unraisableexception", "warnings"]
PYTEST_COMMAND = [
    *[sys.executable, "-u", "-m", "pytest", "--quiet", "--capture=no", "--tb=short", "-rN"],
    *["--override-ini=addopts=", "--disable-plugin-autoload", *(f"-pno:{name}" for name in UNUSED_PLUGINS)],
]
# With one of these variables set, pytest computes the full difference of large values in a failed assertion.
CI_VARIABLES = ("CI", "BUILD_NUMBER")
# One pass does not show that an open bug is gone, because its trigger can miss. No other case is ever repeated.
PASS_COUNT_OF_FIXED_BUG = 3


class BugReproduced(pytest.fail.Exception):
    """The case reached its verdict, and the product was wrong."""


def pytest_addoption(parser):
    parser.addoption("--bug", action="append", default=[], help="select a bug (L1) or a section (L)")
    parser.addoption("--control", action="store_true", help="leave each trigger out, and expect a pass")
    parser.addoption("--manual", action="store_true", help="also select the tests that are marked `manual`")
    parser.addoption("--record-costs", action="store_true", help="update runner/costs.tsv from this run")


def pytest_configure(config):
    if config.option.record_costs and not hasattr(config, "workerinput"):
        config.pluginmanager.register(CostRecorder())


def get_case(item):
    """Returns None for a test without a `bug` marker."""
    return item.callspec.params.get("case") if hasattr(item, "callspec") else None


def is_selected(item):
    selectors, case = {selector.upper() for selector in item.config.option.bug}, get_case(item)
    if item.get_closest_marker("manual") and not item.config.option.manual:
        return False
    return not selectors or bool(case and selectors & {case.bug_id, case.bug_id[0]})


def pytest_collection_modifyitems(config, items):
    config.hook.pytest_deselected(items=[item for item in items if not is_selected(item)])
    items[:] = filter(is_selected, items)
    for item in items:
        item.fixturenames = []  # Only the case's process sets up fixtures.
        if (case := get_case(item)) and case.is_expected_to_fail and not config.option.control:
            reason = f"{case.bug_id} is open"
            item.add_marker(pytest.mark.xfail(reason=reason, raises=BugReproduced, strict=case.is_strict))


def run_isolated(item):
    case = get_case(item)
    arguments = [*(case.arguments if case else []), *(["--control"] if item.config.option.control else [])]
    environment = {name: value for name, value in os.environ.items() if name not in CI_VARIABLES}
    environment |= {ARGUMENTS_VARIABLE: shlex.join(arguments), "PYTHONPATH": str(item.config.rootpath.parent)}
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="", dir="/dev/shm"))
        if item.config.option.record_costs:
            stack.enter_context(
                measure_cost(directory, lambda cost: item.user_properties.append(("cost", dataclasses.astuple(cost))))
            )
        return subprocess.run(
            [*ISOLATION_COMMAND, *PYTEST_COMMAND, f"{item.path}::{item.name}"],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=environment | {"TMPDIR": directory},
            check=False,
        )


def pytest_pyfunc_call(pyfuncitem):
    marker = pyfuncitem.get_closest_marker("xfail")
    for _ in range(PASS_COUNT_OF_FIXED_BUG if marker and marker.kwargs["strict"] else 1):
        if (result := run_isolated(pyfuncitem)).returncode != PASS_STATUS:
            break
    lines = [line[:400] for line in result.stdout.decode(errors="replace").splitlines()]
    print("\n".join(lines[-200:]))
    reason = next((line[1:].strip() for line in lines if line.startswith("E  ")), "")
    if result.returncode == FAIL_STATUS:
        raise BugReproduced(reason, pytrace=False)
    if result.returncode != PASS_STATUS:
        pytest.fail(f"no verdict (exit status {result.returncode}): {reason}", pytrace=False)
    return True
