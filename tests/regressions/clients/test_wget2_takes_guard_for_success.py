"""P3, P4, HTTP-1: `wget2 -c` exits with 0 after the resume guard's 412, and keeps a prefix of the old version.

Trigger: a partial file of an earlier version exists. No connection of this run is cut, so this is not W17.
Expected: the new version or a failure, which is the purpose of the 412 "in place of 416, which they take for success".
Got: exit 0 on every run, with the old prefix.
With --control, the file is not replaced. Other arguments are wget2's.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program


@pytest.mark.bug("W55")
@pytest.mark.bug("W55", "--user-agent=tool")
@pytest.mark.bug("W55", "--user-agent=tool", "--no-compression")
def test_wget2_takes_guard_for_success(cluster):
    content, path = create_content(1, 3 * MIB), cluster.directory / "image"
    cluster.publish_files({"image": content})
    path.write_bytes(content[:MIB])
    if not IS_CONTROL:
        content = create_content(2, 3 * MIB)
        cluster.publish_files({"image": content})
    url = f"https://localhost:{cluster.edges[0]['port']}/image"
    options = [argument for argument in ARGUMENTS if argument != "--control"]
    result = run_program(
        "wget2", *options, "--ca-certificate", cluster.ca_certificate, "-c", url, cwd=cluster.directory
    )
    saved = path.read_bytes()
    assert result.returncode != 0 or saved == content, (
        f"wget2 -c exited {result.returncode} with {len(saved)} of {len(content)} bytes"
    )
