"""BAK-4, BAK-5: a restore can be repeated, and applies only the revocations of its backup and its `--revoke`.

Trigger: the operator names the wrong edge in `restore --revoke`, and notices it before any origin starts. The repeated
`restore` says to move the catalog directory away, and then succeeds. `--control` omits the first `--revoke`.
Expected: the edge serves. Got: the restored origin refuses it for ever, although the catalog has no such revocation.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import erase_origins, run_checked, start_origins
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("B81")
def test_repeated_restore_keeps_revocation():
    with Cluster() as cluster:
        origin, backup_directory = cluster.origins[0], cluster.directory / "backup"
        run_checked(cluster, "backup", backup_directory)
        erase_origins(cluster)
        options = [] if IS_CONTROL else ["--revoke", cluster.edges[0]["name"]]
        run_checked(cluster, "restore", "--replace-site", backup_directory, *options, config=origin["config"])
        print(cluster.run_command("restore", "--replace-site", backup_directory, config=origin["config"]).output)
        Path(origin["data_directory"], "catalog").rename(cluster.directory / "first-catalog")
        print(run_checked(cluster, "restore", "--replace-site", backup_directory, config=origin["config"]).output)
        start_origins(cluster)
        status, _, body = fetch_when_available(cluster, "/hello.txt", timeout=10)
        print(cluster.run_command("status").output)
    assert status == 200, f"/hello.txt gets {status} {body[:80]!r}"
