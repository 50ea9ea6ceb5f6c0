"""TRF-1: `block --file` takes another column for the end of a range, and misses a column of prefix lengths.

Trigger: a bare address before a column with a negative number or a dash, which release 0.5.0 accepted.
Got: exit code 1 and "starts a range". The control has neither in its columns.

With --length-column, one row of a list with a column of prefix lengths has host bits set.
Got: exit code 0, and only the first address of each network is blocked. The control has no such row.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.commands import run_checked, run_logged

CLIENT_ADDRESS = "192.0.2.7"


@pytest.mark.bug("B1481")
@pytest.mark.bug("B1481", "--length-column")
def test_block_file_columns_are_misread(deployed_cluster):
    path = deployed_cluster.directory / "list.csv"
    if "--length-column" in ARGUMENTS:
        path.write_text(f"network,length\n192.0.2.0,24\n198.51.100.0,24\n203.0.113.{0 if IS_CONTROL else 7},24\n")
        result = run_logged(deployed_cluster, "block", "--file", path)
        assert result.returncode == 1 and "line 2: 24 may be a prefix length" in result.output, result.output
    else:
        text = f"address,latitude,longitude\n{CLIENT_ADDRESS},-33.86,151.21\n192.0.2.8,-,12\n"
        path.write_text(text.replace("-", "") if IS_CONTROL else text)
        result = run_logged(deployed_cluster, "block", "--file", path)
        assert result.returncode == 0, result.output
        assert "manual" in run_checked(deployed_cluster, "blocks", CLIENT_ADDRESS).stdout
