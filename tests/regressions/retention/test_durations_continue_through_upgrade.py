"""PUB-11, PUB-18, UPG-1: paths and generations expire, and never early, before, during and after the raise to format 7.

Trigger: four of five origins of release 0.4.0 are upgraded through 0.5.0, while the fifth is stopped. Then that is upgraded. The
commands of 0.5.0 and of this release publish with `--delete-after` and roll back at each stage.
"""

import json

from regressions.support.cluster import BINARY, get_release_binary
from regressions.support.commands import install_binary, run_checked, upgrade_all_but_last_origin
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
    with ConsensusCluster(5, 1, origin_settings=SETTINGS, binary=get_release_binary("SPLITKEY_0_4")) as cluster:

        def check_both_commands(stage):
            for name, binary in [("old", get_release_binary("SPLITKEY_0_5")), ("new", BINARY)]:
                install_binary(cluster, binary)
                check_archive(cluster, f"/{stage}-{name}")

        upgrade_all_but_last_origin(cluster, BINARY)
        check_both_commands("mixed")
        refused = cluster.run_command("archives remove", "/mixed-old")
        assert refused.returncode == 1 and "format 7" in refused.output, refused.output

        cluster.start_node(cluster.origins[-1])
        assert wait_until(lambda: cluster.run_command("archives remove", "/mixed-old").returncode == 0, 60)
        check_both_commands("raised")
        for prefix in ("/mixed-old", "/mixed-new", "/raised-old", "/raised-new"):
            assert fetch_path(cluster, f"{prefix}/long")[0] == 200
