"""HTTP-7: an empty settings file that an editor saved with a byte order mark erases all settings.

Trigger: `splitkey settings FILE`, where FILE has only the UTF-8 byte order mark and a line end.
Expected: exit 1; "No earlier version is kept, so an empty file is refused".
Got: exit 0, and the confirmed settings are gone.
With --control, the file has only the line end.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.programs import run_curl

SETTINGS = '[[location]]\nprefix = "/"\nlistings = false\n'


@pytest.mark.bug("L24")
def test_empty_settings_with_bom(cluster):
    path = cluster.directory / "settings.toml"
    path.write_text(SETTINGS)
    require_condition(cluster.run_command("settings", path).returncode == 0, "the first settings were refused")
    path.write_bytes(b"\r\n" if IS_CONTROL else b"\xef\xbb\xbf\r\n")
    result = cluster.run_command("settings", path)
    settings, listing_status = cluster.run_command("settings").stdout, run_curl(cluster, cluster.edges[0], "/")[1]
    assert settings == SETTINGS, (
        f"the command exits {result.returncode}; the settings are {settings!r}, and GET / gives {listing_status}"
    )
