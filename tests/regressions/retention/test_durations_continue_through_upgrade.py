"""PUB-11, PUB-18, UPG-1: paths and generations expire, and never early, before, during and after the raise to format 7.

Trigger: two of three origins of release 0.4.0 are upgraded, and one of them leads. Then the third is upgraded. The commands
of both releases publish with `--delete-after` and roll back at each stage.
"""

import json

from regressions.support.case import require_condition
from regressions.support.cluster import BINARY, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until

SETTINGS = ["publishing.minimum_retention=0s", "publishing.retained_generations=4"]


def check_archive(cluster, prefix):
    files = {"index": b"1", "short": b"short", "long": b"long"}
    first = cluster.publish_files(files, "--prefix", prefix).stdout.split()[1]
    cluster.publish_files({"index": b"2", "short": b"short"}, "--prefix", prefix, "--delete-after", "1h")
    third = cluster.publish_files({"index": b"3"}, "--prefix", prefix, "--delete-after", "1s").stdout.split()[1]
    assert wait_until(lambda: fetch_path(cluster, f"{prefix}/short")[0] == 404, 60), prefix
    cluster.publish_files({"index": b"4"}, "--prefix", prefix)
    assert wait_until(lambda: cluster.run_command("ls", prefix, "--generation", first).returncode, 60)
    run_checked(cluster, "rollback", third, "--prefix", prefix)
    assert fetch_path(cluster, f"{prefix}/index")[-1] == b"3"
    assert json.loads(run_checked(cluster, "ls", f"{prefix}/long", "--json").stdout)["expires_at"]


def test_durations_continue_through_upgrade():
    old_binary = get_release_binary("SPLITKEY_0_4")
    with ConsensusCluster(3, 1, origin_settings=SETTINGS, binary=old_binary) as cluster:

        def restart_origin(origin, binary):
            install_binary(cluster, binary)
            run_checked(cluster, "restart", config=origin["config"])

        def check_both_commands(stage):
            for name, binary in [("old", old_binary), ("new", BINARY)]:
                install_binary(cluster, binary)
                check_archive(cluster, f"/{stage}-{name}")

        for origin in cluster.origins[:2]:
            restart_origin(origin, BINARY)
        if cluster.find_leader() is cluster.origins[2]:
            restart_origin(cluster.origins[2], old_binary)
        require_condition(cluster.find_leader() in cluster.origins[:2], "the origin of release 0.4.0 leads")
        check_both_commands("mixed")
        refused = cluster.run_command("archives remove", "/mixed-old")
        assert refused.returncode == 1 and "format 7" in refused.output, refused.output

        restart_origin(cluster.origins[2], BINARY)
        assert wait_until(lambda: cluster.run_command("archives remove", "/mixed-old").returncode == 0, 60)
        check_both_commands("raised")
        for prefix in ("/mixed-old", "/mixed-new", "/raised-old", "/raised-new"):
            assert fetch_path(cluster, f"{prefix}/long")[0] == 200
