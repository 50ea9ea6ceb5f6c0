"""PUB-29: a `--remove-from` list in UTF-16 without a byte order mark removes directories that it does not name.

Trigger: the list has names without a slash or a dot, and the site has directories named by one letter. Its NUL bytes
count as separators, so each letter becomes a path.
Expected: the list is refused, or means what it would in UTF-8. Got: exit 0; /d, /l and /o are gone, and /old stays.
--control saves the list in UTF-8.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response_status

KEPT_PATHS = ["/d/dash.deb", "/l/less.deb", "/o/openssl.deb"]


@pytest.mark.bug("L607", xfail=True)
def test_utf16_list_removes_other_directories(cluster, tmp_path):
    source, removals = tmp_path / "source", tmp_path / "removals"
    write_files(source, {path: b"package" for path in [*KEPT_PATHS, "/old/a.deb"]})
    run_checked(cluster, "publish", source)
    removals.write_bytes("old\r\n".encode("utf-8" if IS_CONTROL else "utf-16-le"))
    result = cluster.run_command("publish", source, "--remove-from", removals)
    assert [get_response_status(cluster, path) for path in KEPT_PATHS] == [200] * len(KEPT_PATHS), result.output
