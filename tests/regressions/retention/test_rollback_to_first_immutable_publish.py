"""PUB-13 (L60): `rollback N` without `--prefix` removes another job's archive.

Trigger: generation N is the first `publish --prefix /releases/app --immutable /releases`. Another job then publishes
/releases/nightly.
Expected: the rollback is refused, because it changes paths outside /releases/app. Got: it exits with 0 and removes them.
--control passes `--immutable /releases/app`.
"""

import re

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.http_client import fetch_path


@pytest.mark.bug("L66")
def test_rollback_to_first_immutable_publish(cluster):
    options = ("--prefix", "/releases/app", "--immutable", "/releases/app" if IS_CONTROL else "/releases")
    generation = re.search(r"generation (\d+)", cluster.publish_files({"1.tar": b"app"}, *options).stdout)[1]
    cluster.publish_files({"1.tar": b"nightly"}, "--prefix", "/releases/nightly")
    result = cluster.run_command("rollback", generation)
    status = fetch_path(cluster, "/releases/nightly/1.tar")[0]
    assert status == 200, f"rollback exited with {result.returncode}; the other job's file has status {status}"
