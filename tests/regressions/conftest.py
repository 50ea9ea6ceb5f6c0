"""Shared fixtures, and the `bug` marker, which turns a test function into cases. See README.md."""

import dataclasses
import os
import time

import pytest

from regressions.support.case import ARGUMENTS_VARIABLE
from regressions.support.cluster import Cluster, DeployedCluster

if ARGUMENTS_VARIABLE in os.environ:
    pytest_plugins = ["regressions.runner.case_process"]
else:
    pytest_plugins = ["regressions.runner.supervisor", "regressions.runner.scheduling"]


@dataclasses.dataclass(frozen=True)
class Case:
    bug_id: str
    arguments: tuple[str, ...]
    is_expected_to_fail: bool
    is_strict: bool


def parse_bug_marker(bug_id, *arguments, xfail=False, strict=True):
    return Case(bug_id, arguments, xfail, strict)


def pytest_generate_tests(metafunc):
    markers = reversed(list(metafunc.definition.iter_markers("bug")))
    if cases := [parse_bug_marker(*marker.args, **marker.kwargs) for marker in markers]:
        metafunc.fixturenames.append("case")
        metafunc.parametrize("case", cases, ids=[" ".join([case.bug_id, *case.arguments]) for case in cases])


@pytest.fixture
def cluster():
    """A running cluster of one origin and one edge with the settings of `Cluster`. New cases use `deployed_cluster`."""
    with Cluster() as running_cluster:
        yield running_cluster


@pytest.fixture
def deployed_cluster():
    """A running cluster of one origin and one edge with the deployed defaults."""
    with DeployedCluster() as running_cluster:
        yield running_cluster


@pytest.fixture
def single_utc_day():
    """Waits for the next day if this one ends within 3 minutes, because quotas start again at 00:00 UTC."""
    if (remaining_seconds := -time.time() % 86_400) < 180:
        time.sleep(remaining_seconds + 1)
