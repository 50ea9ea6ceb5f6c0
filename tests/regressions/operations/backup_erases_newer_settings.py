"""BAK-1, BAK-3: after a restore from an older backup of the same generation, `backup` erases the newer one's settings.

Trigger: the settings change between two backups, and nothing is published. The site is restored from the first, and the
scheduled backup then writes to the second.
Expected: it refuses. Got: exit 0, and no copy of the settings is left.
--revoke revokes a publisher instead. --control leaves out the scheduled backup.
"""

import sys

from client_support import apply_settings
from harness import Cluster, report_result
from procedures import IS_CONTROL, fetch_when_available, restore_site, run_checked
from site_helpers import enroll_publisher

with Cluster() as cluster:
    directory, older_directory = cluster.directory / "backup", cluster.directory / "older"
    publisher_config = enroll_publisher(cluster, "leaked", "/")
    run_checked(cluster, "backup", older_directory)
    if "--revoke" in sys.argv:
        run_checked(cluster, "revoke", "leaked")
    else:
        apply_settings(cluster, '[[location]]\nprefix = "/"\nlistings = false\n')
    run_checked(cluster, "backup", directory)
    restore_site(cluster, older_directory)
    exit_code = None if IS_CONTROL else cluster.run_command("backup", directory).returncode
    restore_site(cluster, directory)
    is_kept = fetch_when_available(cluster, "/")[0] == 403
    if "--revoke" in sys.argv:
        is_kept = cluster.run_command("ls", "--timeout", "5s", config=publisher_config).returncode != 0
report_result(is_kept, f"`backup` exited with {exit_code}; the change is in the backup: {is_kept}")
