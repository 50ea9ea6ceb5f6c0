"""PUB-6: publish and rollback serve the listed secrets only with `--include-secret`.

Trigger: the site once had .env and .git/config, and a publish has withdrawn them. Then `rollback N --prefix P` runs
without `--include-secret`, where P is the secret or is below it.
Expected: they stay 404. Got: exit 0 without a warning, and both are served. Only the part of a path below the prefix is tested.
--control uses the archive as the prefix.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import get_generation, run_logged
from regressions.support.http_client import get_response_status

SECRET_PATHS = ["/site/.env", "/site/.git/config"]


@pytest.mark.bug("X8")
def test_rollback_prefix_restores_secret(cluster):
    files = {"index.txt": b"index", ".env": b"PASSWORD=1", ".git/config": b"token"}
    cluster.publish_files(files, "--prefix", "/site", "--include-secret", "*")
    generation = get_generation(cluster)
    cluster.publish_files(files, "--prefix", "/site")
    require_condition(
        all(get_response_status(cluster, path) == 404 for path in SECRET_PATHS),
        "the publish did not withdraw the secrets",
    )
    for path in SECRET_PATHS:
        run_logged(cluster, "rollback", generation, "--prefix", "/site" if IS_CONTROL else path)
    statuses = {path: get_response_status(cluster, path) for path in SECRET_PATHS}
    assert set(statuses.values()) == {404}, f"after rollback without --include-secret: {statuses}"
