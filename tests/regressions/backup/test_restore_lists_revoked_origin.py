"""CRED-2, BAK-5: a revoked name is never usable again, and a restored site serves once all origins run.

The configuration for `restore`, such as the copy in the site's directory, still lists an origin that the backup has
revoked. `restore` makes it a member, and in some runs the site waits for it for ever although it runs.
`restore --revoke` refuses such a list. `--control` deletes the entry first.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import delete_origin_entry, erase_origins, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("B77")
def test_restore_lists_revoked_origin():
    with Cluster(origin_count=3) as cluster:
        *members, revoked = cluster.origins
        run_checked(cluster, "origins remove", revoked["name"])
        run_checked(cluster, "revoke", revoked["name"])
        run_checked(cluster, "backup", cluster.directory / "backup")
        erase_origins(cluster)
        for member in members if IS_CONTROL else []:
            delete_origin_entry(member["config"], revoked)
        result = cluster.run_command(
            "restore", "--replace-site", cluster.directory / "backup", config=members[0]["config"]
        )
        if result.returncode:
            assert not IS_CONTROL and revoked["name"] in result.stderr, f"`restore` refused: {result.output}"
            return
        for origin in members if IS_CONTROL else cluster.origins:
            cluster.start_node(origin)
        status = fetch_when_available(cluster, "/hello.txt", timeout=15)[0]
        rows = cluster.run_command("origins list").stdout.splitlines()
        is_member = any(row.startswith(revoked["name"]) and "nonmember" not in row for row in rows)
    assert status == 200 and not is_member, f"status {status}; the revoked origin is a member: {is_member}"
