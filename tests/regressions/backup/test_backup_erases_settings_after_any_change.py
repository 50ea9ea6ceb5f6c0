"""BAK-1, BAK-6: once a restored site gets new settings, the scheduled `backup` erases the only copy of the lost ones.

Trigger: only the settings change between two backups. The site is restored from the older one, and gets an unrelated
setting.
Expected: the run refuses, or keeps the previous catalog. Got: exit 0 without a warning, and no copy of the settings.
--control applies no settings after the restore.
"""

import shutil

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import apply_settings, restore_site, run_checked, run_logged
from regressions.support.http_client import fetch_when_available

OLD_SETTINGS = '[[location]]\nprefix = "/old"\nlistings = false\n'
LOST_SETTINGS = OLD_SETTINGS + '[[location]]\nprefix = "/"\nlistings = false\n'
UNRELATED_SETTINGS = OLD_SETTINGS + '[[location]]\nprefix = "/unrelated"\nlistings = false\n'


@pytest.mark.bug("L615", xfail=True)
def test_backup_erases_settings_after_any_change(cluster):
    scheduled_directory, snapshot_directory = cluster.directory / "scheduled", cluster.directory / "snapshot"
    apply_settings(cluster, OLD_SETTINGS)
    run_checked(cluster, "backup", scheduled_directory)
    shutil.copytree(scheduled_directory, snapshot_directory)
    apply_settings(cluster, LOST_SETTINGS)
    run_checked(cluster, "backup", scheduled_directory)

    restore_site(cluster, snapshot_directory)
    if not IS_CONTROL:
        apply_settings(cluster, UNRELATED_SETTINGS)
    result = run_logged(cluster, "backup", scheduled_directory)

    for path in scheduled_directory.glob("catalog.generation-*"):
        path.replace(scheduled_directory / "catalog")
    restore_site(cluster, scheduled_directory)
    assert fetch_when_available(cluster, "/")[0] == 403, f"the backup lacks the settings after: {result.output}"
