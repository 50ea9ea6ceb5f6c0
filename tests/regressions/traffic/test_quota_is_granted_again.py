"""TRF-3: a client that has used up its daily quota gets another at a second edge, or after a sole origin's restart.

--control asks the same edge again, without a restart.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, DeployedCluster, create_content
from regressions.support.commands import crash_and_start_origins, run_checked
from regressions.support.http_client import fetch_when_available
from regressions.support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("single_utc_day")

RULES = '[[rule]]\nname = "quota"\naction = "limit"\nbytes_per_day = "4 MiB"\n'


@pytest.mark.bug("B801", "--other-edge", xfail=True)
@pytest.mark.bug("B801", "--restart", xfail=True)
def test_quota_is_granted_again():
    with DeployedCluster(edge_count=2) as cluster:
        cluster.publish_files({"image": create_content(1, MIB)})
        (rules_path := cluster.directory / "rules.toml").write_text(RULES)
        run_checked(cluster, "rules", rules_path)
        require_condition(wait_until(lambda: fetch_when_available(cluster, "/image")[0] == 403, 30), "no refusal")
        if "--restart" in ARGUMENTS and not IS_CONTROL:
            crash_and_start_origins(cluster)
        edge = cluster.edges["--other-edge" in ARGUMENTS and not IS_CONTROL]
        assert fetch_when_available(cluster, "/image", edge=edge)[0] == 403
