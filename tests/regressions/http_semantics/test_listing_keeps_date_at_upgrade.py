"""K13 (PUB-16, HTTP-2): the upgrade from 0.2.0 changes a listing's body and keeps its `Last-Modified`.

Trigger: fetch a listing under 0.2.0, upgrade, and revalidate it with If-Modified-Since.
Expected: 200 if the body differs. Got: 304.

--through-0.3 runs release 0.3.0 in between.
--control restarts with 0.2.0. Needs `$SPLITKEY_0_2`.
"""

import difflib
import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY
from regressions.support.commands import upgrade_stopped_site
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("B15")
@pytest.mark.bug("B15", "--through-0.3")
def test_listing_keeps_date_at_upgrade():
    with ConsensusCluster(binary=os.path.abspath(os.environ["SPLITKEY_0_2"])) as cluster:
        cluster.publish_files({"pool/a.deb": b"a", "pool/b.deb": b"b"})
        _, old_body, old_headers = cluster.fetch_path("/pool/")
        binaries = [os.path.abspath(os.environ["SPLITKEY_0_3"])] if "--through-0.3" in ARGUMENTS else []
        for binary in [*binaries, BINARY]:
            upgrade_stopped_site(cluster, cluster.program.resolve() if IS_CONTROL else binary)
            time.sleep(10)  # The leader starts catalog format 3 in the background.
        status, new_body, _ = cluster.fetch_until_answered("/pool/", 10)
        require_condition(status == 200, f"the listing has status {status}")
        status = cluster.fetch_path("/pool/", headers={"If-Modified-Since": old_headers["Last-Modified"]})[0]
        print(
            *difflib.unified_diff(old_body.decode().splitlines(), new_body.decode().splitlines(), n=0, lineterm=""),
            sep="\n",
        )
    assert status == 200 or new_body == old_body, (
        f"the body changed: {new_body != old_body}; If-Modified-Since with the old date gave {status}"
    )
