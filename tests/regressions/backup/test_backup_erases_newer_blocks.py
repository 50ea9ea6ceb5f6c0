"""BAK-6: a scheduled `backup` erases the only copy of the blocks that a restore from an older snapshot has lost.

Only `block` has changed the site since the older snapshot. After a restore of that snapshot, the next run into the
scheduled directory exits with 0 and replaces the newer catalog. It refuses in the same situation if the settings or
the revocations have changed.

--rules changes the rules for clients instead. The control also changes the settings, so that the run is refused.
"""

import shutil

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.commands import apply_settings, restore_site, run_checked, run_logged

NETWORK = "198.51.100.0/24"


@pytest.mark.bug("L608", xfail=True)
@pytest.mark.bug("L608", "--rules", xfail=True)
def test_backup_erases_newer_blocks(cluster):
    scheduled_directory, snapshot_directory = cluster.directory / "scheduled", cluster.directory / "snapshot"
    run_checked(cluster, "backup", scheduled_directory)
    shutil.copytree(scheduled_directory, snapshot_directory)
    if "--rules" in ARGUMENTS:
        rules_path = cluster.directory / "rules.toml"
        rules_path.write_text(f'[[rule]]\nname = "abuse"\naction = "deny"\nnetworks = ["{NETWORK}"]\n')
        run_checked(cluster, "rules", rules_path)
    else:
        run_checked(cluster, "block", NETWORK)
    if IS_CONTROL:
        apply_settings(cluster, '[[location]]\nprefix = "/"\nlistings = false\n')
    run_checked(cluster, "backup", scheduled_directory)

    restore_site(cluster, snapshot_directory)
    result = run_logged(cluster, "backup", scheduled_directory)

    # A run may instead keep the newer catalog under another name.
    for path in scheduled_directory.glob("catalog.generation-*"):
        path.replace(scheduled_directory / "catalog")
    restore_site(cluster, scheduled_directory)
    text = run_checked(cluster, "rules" if "--rules" in ARGUMENTS else "blocks").stdout
    assert NETWORK in text, f"after exit code {result.returncode}, the backup lacks {NETWORK}"
