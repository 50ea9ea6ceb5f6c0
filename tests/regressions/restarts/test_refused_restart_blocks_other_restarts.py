"""OPS-1: a restart that is refused for a changed `data_directory` makes the other origins refuse theirs for 30 s."""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("B704")
def test_refused_restart_blocks_other_restarts():
    with ConsensusCluster(origin_count=3, origin_settings=["concentrate_load=true"]) as cluster:
        first_origin, second_origin, _ = cluster.origins
        if not IS_CONTROL:
            cluster.edit_config(first_origin, r'(\ndata_directory = "[^"]*)"', r'\1-new"')
            result = cluster.restart_node(first_origin)
            require_condition("cannot change in a restart in place" in result.output, result.output)
        result = cluster.restart_node(second_origin)
        assert result.returncode == 0, result.output
