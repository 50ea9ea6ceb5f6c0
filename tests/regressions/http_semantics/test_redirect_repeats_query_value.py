"""SEC-6: a redirect repeats the request's `redirect-changed` value in `Location`, which an edge can read.

Trigger: GET /latest?redirect-changed=1234567 with If-Modified-Since. Only numbers that are plausible dates are repeated.
Expected: no response repeats a query. Got: `Location: /release?redirect-changed=1234567`.

--control uses another parameter name.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import apply_settings
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("W5")
def test_redirect_repeats_query_value():
    with ConsensusCluster() as cluster:
        cluster.publish_files({"release": b"content"})
        apply_settings(cluster, '[[location]]\npath = "/latest"\nredirect = "/release"\n')
        name = "other" if IS_CONTROL else "redirect-changed"
        location = cluster.fetch_path(
            f"/latest?{name}=1234567", headers={"If-Modified-Since": "Fri, 01 Jan 2021 00:00:00 GMT"}
        )[2]["Location"]
    assert "1234567" not in location, f"Location is {location}"
