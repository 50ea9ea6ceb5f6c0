"""PUB-5: `rollback` restores a path that a publish has withdrawn as private only with `--include-private`.

This release restores a backup of 0.3.0 while one origin stays down, so the catalog remains in format 4. No process of
0.3.0 runs, but a publish does not record the private path and gives no warning of that. A rollback then serves the
file. `--control` starts every origin.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, Cluster, get_release_binary, write_files
from regressions.support.commands import erase_origins, run_checked, upgrade_edges
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("X45")
def test_rollback_after_restore_serves_private_file():
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_3")) as cluster:
        source_directory, backup_directory = cluster.directory / "source", cluster.directory / "backup"
        run_checked(cluster, "backup", backup_directory)
        erase_origins(cluster)
        upgrade_edges(cluster, BINARY)
        run_checked(cluster, "restore", "--replace-site", backup_directory, config=cluster.origins[0]["config"])
        running_origins = cluster.origins[: 3 if IS_CONTROL else 2]
        for origin in running_origins:
            cluster.start_node(origin)
        time.sleep(2)
        if not IS_CONTROL:
            run_checked(cluster, "recover", "--without", cluster.origins[2]["name"])
        for origin in running_origins:
            cluster.wait_until_ready(origin)
        time.sleep(3)

        write_files(source_directory, {"index": b"index", "embargoed": b"embargoed"})
        generation = run_checked(cluster, "publish", source_directory, "--prefix", "/debian").stdout.split()[1]
        (source_directory / "embargoed").chmod(0o600)
        run_checked(cluster, "publish", source_directory, "--prefix", "/debian")
        print(cluster.run_command("rollback", generation, "--prefix", "/debian").output)
        status = fetch_when_available(cluster, "/debian/embargoed")[0]
        assert status == 404, f"after the rollback, the private file gets {status}"
