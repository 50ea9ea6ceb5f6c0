"""TRF-1: `block --file` exits with 0 for a list of which it has skipped or narrowed lines.

Every line before the first plain network counts as a title, even if it has an address. The file here is the output of
`sort | uniq -c` with one network appended. The same lines after that network are an error.

--length-column has each prefix length in a column of its own, and only the networks' first addresses get blocked.
Expected: the listed clients are blocked, or the command fails. The control has one plain network on each line.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.commands import run_checked, run_logged

CLIENT_ADDRESS = "192.0.2.7"


@pytest.mark.bug("B722")
@pytest.mark.bug("B722", "--length-column")
def test_block_file_is_misread(cluster):
    if IS_CONTROL:
        text = "192.0.2.0/24\n198.51.100.0/24\n"
    elif "--length-column" in ARGUMENTS:
        text = "network,prefix length\n192.0.2.0,24\n198.51.100.0,24\n"
    else:
        text = f"   9120 {CLIENT_ADDRESS}\n   4711 192.0.2.8\n198.51.100.0/24\n"
    path = cluster.directory / "list.txt"
    path.write_text(text)

    result = run_logged(cluster, "block", "--file", path)

    blocks = run_checked(cluster, "blocks", CLIENT_ADDRESS).stdout
    assert result.returncode != 0 or "manual" in blocks, f"exit code 0, but {CLIENT_ADDRESS} is not blocked"
