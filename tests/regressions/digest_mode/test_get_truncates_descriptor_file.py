"""DIG-2: a failed `get --output /dev/fd/3` empties the file that the descriptor appends to. Release 0.3.0 keeps it.

Trigger: `splitkey get URL --output /dev/fd/3 3>>FILE` for a path that is not published.
Expected: exit 7, and FILE unchanged. Got: exit 7, and FILE is empty, because `get` opens it again with O_TRUNC before the request.
`--control` does the same with descriptor 1.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY
from regressions.support.programs import run_program

EARLIER_CONTENT = b"earlier content\n"


@pytest.mark.bug("L33")
def test_get_truncates_descriptor_file(cluster):
    path, descriptor = cluster.directory / "output", 1 if IS_CONTROL else 3
    path.write_bytes(EARLIER_CONTENT)
    script = f'exec "$0" get --cacert "$1" "$2" --output /dev/fd/{descriptor} {descriptor}>>"$3"'
    url = f"https://localhost:{cluster.edges[0]['port']}/absent"
    exit_code = run_program("sh", "-c", script, BINARY, cluster.ca_certificate, url, path).returncode
    saved = path.read_bytes()
    assert saved == EARLIER_CONTENT, f"get exited {exit_code}, and the file has {saved!r}"
