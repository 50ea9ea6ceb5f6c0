"""PUB-6: publish and rollback serve the listed secrets only with `--include-secret`.

Trigger: a bad publish (`--include-secret '*'`) leaks .env. The administrator undoes it as publishing.md shows:
`rollback N --prefix /site --delete-after 3days --hold`.
Expected: .env is withdrawn at once, as by `publish --delete-after`. Got: exit 0 without a warning; it is served for three more
days.
--control leaves --delete-after out.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import get_generation, run_checked
from regressions.support.http_client import get_response_status


@pytest.mark.bug("X8")
def test_rollback_delete_after_keeps_secret(cluster):
    files = {"index.txt": b"index", ".env": b"PASSWORD=1"}
    cluster.publish_files(files, "--prefix", "/site")
    generation = get_generation(cluster)
    cluster.publish_files(files, "--prefix", "/site", "--include-secret", "*")
    run_checked(
        cluster,
        "rollback",
        generation,
        "--prefix",
        "/site",
        "--hold",
        *([] if IS_CONTROL else ["--delete-after", "3days"]),
    )
    status = get_response_status(cluster, "/site/.env")
    assert status == 404, f"after a rollback to a generation without the secret, /site/.env gives {status}"
