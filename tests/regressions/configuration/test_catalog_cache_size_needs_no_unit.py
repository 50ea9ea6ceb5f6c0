"""CFG-6: `consensus.catalog_cache_size` accepts a number without a unit, and a unit of bits, which every other size refuses.

The origin then runs with a cache of that many bytes. The control sets `tagging.max_lookahead` instead.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL


@pytest.mark.bug("B726", "2097152")
@pytest.mark.bug("B726", '"16Gb"')
def test_catalog_cache_size_needs_no_unit(cluster):
    origin, value = cluster.origins[0], ARGUMENTS[0]
    if IS_CONTROL:
        cluster.edit_config(origin, r"\[tagging\]\n", f"[tagging]\nmax_lookahead = {value}\n")
    else:
        cluster.edit_config(origin, r"\Z", f"\n[consensus]\ncatalog_cache_size = {value}\n")

    result = cluster.restart_node(origin)

    assert result.returncode != 0 and "unit" in result.output, f"the value {value} was accepted: {result.output}"
