"""PUB-13, UPG-6: once the origins are upgraded, `rollback` of release 0.4.0 undoes the removal of a nested archive.

A site of 0.4.0 has the archives /debian and /debian/security, and `remove` has withdrawn the second. With origins of
0.4.0, `rollback --prefix /debian` refuses to undo that, and `--nested-archives keep` leaves it withdrawn. After the
upgrade of the origin, the same program exited with 0 in both cases and served the withdrawn files again.

--keep passes `--nested-archives keep`. The control does not upgrade the origin.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, get_release_binary
from regressions.support.commands import get_generation, install_binary, run_checked, run_logged, upgrade_stopped_site
from regressions.support.consensus import ConsensusCluster

WITHDRAWN_PATH = "/debian/security/withdrawn.deb"


@pytest.mark.bug("B613")
@pytest.mark.bug("B613", "--keep")
def test_rollback_of_previous_release_restores_removed_archive():
    previous_binary = get_release_binary("SPLITKEY_0_4")
    with ConsensusCluster(binary=previous_binary) as cluster:
        cluster.publish_files({"withdrawn.deb": b"withdrawn"}, "--prefix", "/debian/security")
        cluster.publish_files({"InRelease": b"good"}, "--prefix", "/debian")
        good_generation = get_generation(cluster)
        run_checked(cluster, "remove", "/debian/security")
        cluster.publish_files({"InRelease": b"broken"}, "--prefix", "/debian")
        if not IS_CONTROL:
            upgrade_stopped_site(cluster, BINARY)
            install_binary(cluster, previous_binary)
        require_condition(cluster.fetch_until_answered(WITHDRAWN_PATH, 30)[0] == 404, "the path is withdrawn")

        options = ("--nested-archives", "keep") if "--keep" in ARGUMENTS else ()
        result = run_logged(cluster, "rollback", good_generation, "--prefix", "/debian", *options)
        status, body, _ = cluster.fetch_until_answered(WITHDRAWN_PATH, 30)
        assert status == 404, f"after exit code {result.returncode}, {WITHDRAWN_PATH} gives {status} {body!r}"
        assert IS_CONTROL or "runs a release before 0.5.0" in result.stderr, result.output
