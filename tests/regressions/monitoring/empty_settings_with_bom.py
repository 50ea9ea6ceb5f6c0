"""HTTP-7: an empty settings file that an editor saved with a byte order mark erases all settings.

Trigger: `splitkey settings FILE`, where FILE has only the UTF-8 byte order mark and a line end.
Expected: exit 1; "No earlier version is kept, so an empty file is refused".
Got: exit 0, and the confirmed settings are gone.
With --control, the file has only the line end.
"""

import sys

from harness import Cluster, report_result, require_condition
from steering import run_curl

SETTINGS = '[[location]]\nprefix = "/"\nlistings = false\n'
with Cluster() as cluster:
    path = cluster.directory / "settings.toml"
    path.write_text(SETTINGS)
    require_condition(cluster.run_command("settings", path).returncode == 0, "the first settings were refused")
    path.write_bytes(b"\r\n" if "--control" in sys.argv else b"\xef\xbb\xbf\r\n")
    result = cluster.run_command("settings", path)
    settings, listing_status = cluster.run_command("settings").stdout, run_curl(cluster, cluster.edges[0], "/")[1]
report_result(
    settings == SETTINGS,
    f"the command exits {result.returncode}; the settings are {settings!r}, and GET / gives {listing_status}",
)
