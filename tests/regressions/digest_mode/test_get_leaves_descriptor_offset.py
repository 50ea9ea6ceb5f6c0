"""DIG-2: two `get --output /dev/fd/3` under one `3>FILE` exit 0 and leave a mix of both downloads.

Trigger: the second file is shorter than the first. `get` opens the descriptor's file again, so it neither advances the
caller's offset nor truncates. Expected: both files in turn, as with descriptor 1, or only the second.
Got: the second file, followed by the end of the first. `--control` uses descriptor 1.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY
from regressions.support.programs import run_program

FILES = {"first": b"the first and longer file\n", "second": b"second\n"}


@pytest.mark.bug("W34")
def test_get_leaves_descriptor_offset(cluster):
    cluster.publish_files(FILES)
    path, descriptor = cluster.directory / "output", 1 if IS_CONTROL else 3
    command = f'"$0" get --cacert "$1" "$2/$name" --output /dev/fd/{descriptor}'
    script = f'for name in first second; do {command} || exit; done {descriptor}>"$3"'
    url = f"https://localhost:{cluster.edges[0]['port']}"
    exit_code = run_program("sh", "-c", script, BINARY, cluster.ca_certificate, url, path).returncode
    saved = path.read_bytes()
    assert exit_code != 0 or saved in (b"".join(FILES.values()), FILES["second"]), (
        f"get exited {exit_code}, and the file has {saved!r}"
    )
