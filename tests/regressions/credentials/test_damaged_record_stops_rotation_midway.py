"""CRED-3: an empty file in issued_certificates/ stops `rotate-ca reissue` after it has replaced some credentials.

Trigger: a publisher's record is empty, as a power loss after an `enroll` of release 0.3.0 leaves it (X7).
Expected: the step changes nothing and says how to go on. Got: exit 1 with new keys in some directories, which it does
not name, and no remedy.
--control leaves the record intact.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import run_logged


@pytest.mark.bug("B40")
def test_damaged_record_stops_rotation_midway(cluster):
    directory = Path(cluster.admin_config).parent

    def read_credentials():
        return {path: path.read_bytes() for pattern in ("*.pem", "*.key") for path in directory.rglob(pattern)}

    result = run_logged(cluster, "enroll", "team", "--role=publisher", "--prefix=/team", "--output", directory / "team")
    require_condition(result.returncode == 0, result.output)
    require_condition(run_logged(cluster, "rotate-ca", "trust").returncode == 0, "`rotate-ca trust` failed")
    record_path, changed_count, has_remedy = directory / "issued_certificates/team.scoped-publisher.crt", 0, True
    if not IS_CONTROL:
        record_path.write_bytes(b"")
        original_files = read_credentials()
        result = run_logged(cluster, "rotate-ca", "reissue")
        require_condition(result.returncode == 1, "the publisher's prefixes were guessed")
        changed_count = len(read_credentials().items() - original_files.items())
        has_remedy = "delete" in result.output
        record_path.unlink()
    exit_code = run_logged(cluster, "rotate-ca", "reissue").returncode
    assert changed_count == 0 and has_remedy and exit_code == 0, (
        f"the refused step changed {changed_count} files; it names a remedy: {has_remedy}; the next exited with {exit_code}"
    )
