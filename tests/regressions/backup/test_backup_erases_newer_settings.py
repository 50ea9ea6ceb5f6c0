"""BAK-1, BAK-3: after a restore from an older backup of the same generation, `backup` erases the newer one's settings.

Trigger: the settings change between two backups, and nothing is published. The site is restored from the first, and the
scheduled backup then writes to the second.
Expected: it refuses. Got: exit 0, and no copy of the settings is left.
--revoke revokes a publisher instead. --control leaves out the scheduled backup.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.commands import apply_settings, enroll_publisher, restore_site, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("L41")
@pytest.mark.bug("L41", "--revoke")
def test_backup_erases_newer_settings(cluster):
    directory, older_directory = cluster.directory / "backup", cluster.directory / "older"
    publisher_config = enroll_publisher(cluster, "leaked", "/")
    run_checked(cluster, "backup", older_directory)
    if "--revoke" in ARGUMENTS:
        run_checked(cluster, "revoke", "leaked")
    else:
        apply_settings(cluster, '[[location]]\nprefix = "/"\nlistings = false\n')
    run_checked(cluster, "backup", directory)
    restore_site(cluster, older_directory)
    exit_code = None if IS_CONTROL else cluster.run_command("backup", directory).returncode
    restore_site(cluster, directory)
    is_kept = fetch_when_available(cluster, "/")[0] == 403
    if "--revoke" in ARGUMENTS:
        is_kept = cluster.run_command("ls", "--timeout", "5s", config=publisher_config).returncode != 0
    assert is_kept, f"`backup` exited with {exit_code}; the change is in the backup: {is_kept}"
