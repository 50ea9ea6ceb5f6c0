"""TRF-3: during an upgrade from 0.5.0, a restart of the only upgraded origin counts its charges twice.

Trigger: one of three origins is upgraded, serves a limited client, and is restarted in place while the others run 0.5.0.
Expected: the client gets its whole quota.
Got: an early 403. The new process copies balances that include its predecessor's charges, and then gets that
predecessor's totals too. The other origins copy the sum when they are upgraded.
--control leaves out the second restart.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.http_client import fetch_when_available
from regressions.support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("single_utc_day")

QUOTA_MIB = 24
# Origins share their counts every 0.2 s, and a replaced process reports after 1 s. No metric shows either.
EXCHANGE_SECONDS = 3


def fetch_statuses(cluster, request_count):
    statuses = [fetch_when_available(cluster, "/package")[0] for _ in range(request_count)]
    time.sleep(EXCHANGE_SECONDS)
    return statuses


def restart_origin(cluster, origin):
    run_checked(cluster, "restart", config=origin["config"])
    require_condition(wait_until(lambda: len(cluster.list_pids(origin)) == 1, 60), "the replaced process is running")
    time.sleep(EXCHANGE_SECONDS)


@pytest.mark.bug("B1480")
def test_second_restart_doubles_quota_usage():
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_5")) as cluster:
        cluster.publish_files({"package": create_content(1, MIB)})
        rules_path = cluster.directory / "rules.toml"
        rules_path.write_text(f'[[rule]]\nname = "quota"\naction = "limit"\nbytes_per_day = "{QUOTA_MIB} MiB"\n')
        run_checked(cluster, "rules", rules_path)
        install_binary(cluster, BINARY)
        restart_origin(cluster, cluster.origins[0])
        statuses = fetch_statuses(cluster, QUOTA_MIB - 1)
        for origin in cluster.origins[IS_CONTROL:]:
            restart_origin(cluster, origin)

        statuses += fetch_statuses(cluster, 1)
        assert statuses == [200] * QUOTA_MIB
        assert fetch_statuses(cluster, 3) == [403] * 3
