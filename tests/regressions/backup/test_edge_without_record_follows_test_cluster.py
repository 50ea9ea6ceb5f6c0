"""P3, REP-16: an edge that was enrolled without the site's record serves a test cluster, and stays with it.

Trigger: `enroll` runs in a directory that lacks the record of `bootstrap`, and prints no warning. The edge's file still
lists a removed origin that runs a test cluster, and that answers 3 s before the site does.
Expected: the site's content or a refusal. Got: the test cluster's content. --control enrolls with the record.
With --offline no origin answers `enroll`, as before a bootstrap, so the edge starts without a record.
"""

import shutil
import signal
from pathlib import Path

import pytest

from regressions.backup.test_second_cluster import start_edge_before_site
from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.identity import count_responses, isolate_origins, publish_package, use_separate_credential
from regressions.support.waiting import wait_until


@pytest.mark.bug("W606")
@pytest.mark.bug("W606", "--offline")
def test_edge_without_record_follows_test_cluster():
    with ConsensusCluster(3) as cluster:
        (*members, spare), (edge,) = cluster.origins, cluster.edges
        publish_package(cluster, b"site")
        if IS_CONTROL:
            run_checked(cluster, "bootstrap")
        else:
            Path(cluster.admin_config).with_name("publisher.cluster-1").unlink(missing_ok=True)
        cluster.kill_node(edge)
        enrolled_directory, edge_directory = cluster.directory / "enrolled", Path(edge["config"]).parent
        options = ["--region=r", "--address=127.0.0.1", "--output", enrolled_directory]
        silent_origins = cluster.origins if "--offline" in ARGUMENTS else []
        for origin in silent_origins:
            cluster.signal_node(origin, signal.SIGSTOP)
        result = cluster.run_command("enroll", "new", *options)
        for origin in silent_origins:
            cluster.signal_node(origin, signal.SIGCONT)
        log_line(result.output)
        assert result.returncode == 0, result.output
        # The edge keeps the ports of `dev`, and gets only the records that `enroll` has written.
        for path in edge_directory.glob("*.cluster-1"):
            path.unlink()
        for path in enrolled_directory.glob("*.cluster-1"):
            shutil.copy(path, edge_directory)

        run_checked(cluster, "origins remove", spare["name"])
        config = use_separate_credential(isolate_origins(cluster, [spare]))
        cluster.start_node(spare)
        run_checked(cluster, "bootstrap", "--first", config=config)
        publish_package(cluster, b"test", config)
        start_edge_before_site(cluster, members, erases_disk=True)
        wait_until(lambda: set(count_responses(cluster)) == {b"site"}, 15)
        responses = count_responses(cluster)
        assert set(responses) == {b"site"}, f"15 s after the site has answered, the edge serves {dict(responses)}"
