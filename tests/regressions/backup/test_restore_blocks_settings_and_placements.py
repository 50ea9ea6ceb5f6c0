"""BAK-1, BAK-5, REP-5: a restored site refuses every `settings` and `edges set` command.

Trigger: all origins restart together twice (for a sole origin, any two restarts), the operator runs `settings` and
`edges set`, backs the site up, loses all origins and restores.
Expected: both commands work on the restored site; docs/backup.md tells the operator to repeat later changes of settings.
Got: each attempt exits 1 with "another command has changed ... since this one began", and the backup's settings stay.
With --upgrade, release 0.3.0 restores the site, which is then stopped and upgraded.
--control leaves out the backup and the restore.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import BINARY, Cluster, get_release_binary
from regressions.support.commands import (
    crash_and_start_origins,
    restore_site,
    run_checked,
    run_settings_command,
    upgrade_stopped_site,
)
from regressions.support.http_client import fetch_when_available

LOCATION = '[[location]]\nprefix = "/"\n'
IS_UPGRADE = "--upgrade" in ARGUMENTS


@pytest.mark.bug("H2")
@pytest.mark.bug("H2", "--upgrade")
def test_restore_blocks_settings_and_placements():
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_3") if IS_UPGRADE else BINARY) as cluster:
        for _ in range(2):
            crash_and_start_origins(cluster)
        require_condition(fetch_when_available(cluster, "/")[0] == 200, "the listing is not served")
        time.sleep(2)
        require_condition(
            run_settings_command(cluster, LOCATION + "listings = true\n").returncode == 0,
            "the first settings were refused",
        )
        run_checked(cluster, "edges set", "edge-0", "--region", "europe")
        if not IS_CONTROL:
            run_checked(cluster, "backup", cluster.directory / "backup")
            restore_site(cluster, cluster.directory / "backup", purpose=() if IS_UPGRADE else ("--replace-site",))
        if IS_UPGRADE:
            upgrade_stopped_site(cluster, BINARY)
        for attempt in range(5):
            time.sleep(2)
            for index in range(10):
                cluster.publish_files({"counter": f"{attempt} {index}".encode()})
            results = {
                "settings": run_settings_command(cluster, LOCATION + "listings = false\n"),
                "edges set": cluster.run_command("edges set", "edge-0", "--region", "asia"),
            }
            failures = {command: result.output for command, result in results.items() if result.returncode}
            log_line(f"attempt {attempt}: {failures}")
            if not failures:
                break
        status = fetch_when_available(cluster, "/")[0]
    assert not failures and status == 403, (
        f"commands refused after {attempt + 1} attempts: {sorted(failures)}; the listing has status {status}, expected 403"
    )
