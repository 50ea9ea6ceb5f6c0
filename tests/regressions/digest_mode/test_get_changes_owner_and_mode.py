"""DIG-2: `get` replaces a file with one that has the old mode less the umask, and the caller's owner.

Trigger: root replaces another user's set-user-ID file, and a mode 0644 file under umask 077.
Expected: no set-user-ID root file, and the second file stays readable. --control uses mode 0755 and umask 022.
"""

import os
import stat

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY
from regressions.support.programs import run_program


@pytest.mark.bug("X25")
def test_get_changes_owner_and_mode(cluster):
    failures = []
    path = cluster.directory / "output"
    for mode, umask in [(0o755, 0o022)] if IS_CONTROL else [(0o4755, 0o022), (0o644, 0o077)]:
        path.write_bytes(b"old")
        os.chown(path, 1234, 1234)
        path.chmod(mode)
        result = run_program(
            BINARY,
            "get",
            "--cacert",
            cluster.ca_certificate,
            "-o",
            path,
            f"https://localhost:{cluster.edges[0]['port']}/hello.txt",
            umask=umask,
        )
        require_condition(result.returncode == 0, result.output)
        metadata = path.stat()
        if metadata.st_mode & 0o777 != mode & 0o777 or (metadata.st_mode & stat.S_ISUID and metadata.st_uid != 1234):
            failures.append(
                f"mode {mode:o} of user 1234 became mode {stat.S_IMODE(metadata.st_mode):o} of user {metadata.st_uid}"
            )
    assert not failures, "; ".join(failures) or "the replaced file kept its permissions"
