"""PUB-13: `rollback` refuses to revert several archives without `--prefix /`.

Trigger 1: /debian is published (generation N), one `remove` withdraws a file from /ubuntu and one from /fedora, /debian
gets a bad publish, and the administrator runs `rollback N`.
Trigger 2: generation N is a removal (as is the expiry of `--delete-after`), and later generations remove a file from
/ubuntu and one from /fedora.
Expected: exit 1, "the site has several archives". Got: exit 0, and the withdrawn files of both archives are served again.
--control uses one `remove` for each archive in 1, and makes generation N a publish in 2.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import get_generation, run_checked, run_logged
from regressions.support.http_client import get_response_status

WITHDRAWN_PATHS = ["/ubuntu/withdrawn", "/fedora/withdrawn"]


@pytest.mark.bug("L19")
def test_rollback_reverts_several_archives():
    outcomes = []

    for trigger_number in (1, 2):
        with Cluster() as cluster:
            for name in ("ubuntu", "fedora", "debian"):
                cluster.publish_files(
                    {"index": name.encode(), "withdrawn": b"withdrawn from " + name.encode()}, "--prefix", f"/{name}"
                )
            if trigger_number == 2 and not IS_CONTROL:
                run_checked(cluster, "remove", "/debian/withdrawn")
            target_generation = get_generation(cluster)
            if trigger_number == 1 and not IS_CONTROL:
                run_checked(cluster, "remove", *WITHDRAWN_PATHS)
            else:
                for path in WITHDRAWN_PATHS:
                    run_checked(cluster, "remove", path)
            if trigger_number == 1:
                cluster.publish_files({"index": b"bad index"}, "--prefix", "/debian")
            result = run_logged(cluster, "rollback", target_generation)
            outcomes.append((result.returncode, [get_response_status(cluster, path) for path in WITHDRAWN_PATHS]))

    assert outcomes == [(1, [404, 404])] * 2, (
        f"exit code of rollback without --prefix, and statuses of {WITHDRAWN_PATHS}, by trigger: {outcomes}"
    )
