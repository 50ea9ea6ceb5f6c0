"""UPG-1, AVL-1, HTTP-7: after the upgrade from 0.3.0, a site with many `pattern` locations answers 500 to every request.

Trigger: release 0.3.0 has accepted 1,000 patterns, the documented limit, with 8 `?` and 2 other wildcards each.
Expected: the upgraded origin serves the site. Got: `/ready` is 200, but every
request gets 500, because the patterns' expression over characters exceeds the regex crate's size limit.
`--control` has 100 such patterns.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster
from regressions.support.commands import apply_settings, upgrade_stopped_site
from regressions.support.programs import run_program

PATTERN_COUNT = 100 if IS_CONTROL else 1000


@pytest.mark.bug("H47")
def test_upgrade_rejects_stored_patterns():
    with Cluster(binary=os.environ["SPLITKEY_0_3"]) as cluster:
        edge = cluster.edges[0]

        def get_response():
            url = f"https://localhost:{edge['port']}/hello.txt"
            options = ["--silent", "--retry", "3", "--retry-all-errors", "--write-out", "%{http_code}"]
            return run_program("curl", *options, "--cacert", cluster.ca_certificate, url).output.splitlines()[-2:]

        location = (
            '[[location]]\npattern = "/archive-{}/????-??-??/**/*.iso"\nheaders.Content-Disposition = "attachment"\n'
        )
        apply_settings(cluster, "".join(map(location.format, range(PATTERN_COUNT))))
        require_condition(get_response() == ["hello", "200"], "release 0.3.0 does not serve the file")
        upgrade_stopped_site(cluster, BINARY)
        response = get_response()
    assert response == ["hello", "200"], f"the origin is ready, and answers {response}"
