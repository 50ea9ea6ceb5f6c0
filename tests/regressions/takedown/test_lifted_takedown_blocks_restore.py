"""BAK-1, BAK-4, PUB-14: after `takedown --lift`, `backup` fails and `restore` refuses the backup, although nothing was lost.

Trigger: a file is taken down and replaced by a publish. The takedown is lifted. The current tree is complete.
Expected: `backup` and `restore` exit with 0. --control does not lift the takedown.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, create_content
from regressions.support.commands import erase_origins, run_checked


@pytest.mark.bug("H56")
def test_lifted_takedown_blocks_restore():
    with Cluster() as cluster:
        cluster.publish_files({"file": create_content(1, 1 << 20)}, "--prefix", "/a")
        run_checked(cluster, "takedown", "/a/file")
        time.sleep(4)
        cluster.publish_files({"file": b"new"}, "--prefix", "/a")
        listing = run_checked(cluster, "takedown", "--list").stdout
        log_line(listing)
        if not IS_CONTROL:
            log_line(run_checked(cluster, "takedown", "--lift", listing.split()[0]).output)
        results = [cluster.run_command("backup", cluster.directory / "backup")]
        erase_origins(cluster)
        results.append(
            cluster.run_command(
                "restore", "--replace-site", cluster.directory / "backup", config=cluster.origins[0]["config"]
            )
        )
        for result in results:
            log_line(result.output)
        exit_codes = [result.returncode for result in results]
        assert exit_codes == [0, 0], f"`backup` and `restore` exit with {exit_codes}"
