"""PUB-23: a path may have 256 components, but a deep tree fails to publish under the default descriptor limit.

Trigger: 32 directory chains of 250 levels, 32 scanning threads, and a hard limit of 1,024 descriptors.
Expected, and release 0.3.0: exit 0. Got: "Too many open files".
--single has one chain and a limit of 200, so that the result does not depend on the threads' timing.
--control has 10 levels.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.http_client import get_response_status
from regressions.support.programs import run_program

CHAIN_COUNT, DESCRIPTOR_LIMIT = (1, 200) if "--single" in ARGUMENTS else (32, 1024)


@pytest.mark.bug("H64")
@pytest.mark.bug("H64", "--single")
def test_deep_tree_exhausts_descriptors(cluster):
    source_directory = cluster.directory / "source"
    paths = [f"/{index}/{'d/' * (10 if IS_CONTROL else 250)}file" for index in range(CHAIN_COUNT)]
    write_files(source_directory, dict.fromkeys(paths, b"content"))
    command = [cluster.program, "publish", "--config", cluster.admin_config, source_directory]
    environment = {**cluster.environment, "RAYON_NUM_THREADS": "32"}
    result = run_program("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *command, env=environment)
    statuses = {get_response_status(cluster, path) for path in paths}
    assert statuses == {200}, f"statuses {statuses} after exit code {result.returncode}: {result.output[-100:]}"
