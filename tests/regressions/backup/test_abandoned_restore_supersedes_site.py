"""P3, REP-2, REP-3: a minority may return with an old disk, and a crash of all origins loses no confirmed publish.

All three origins are down, so the operator restores a backup on one and runs it alone. The other two then prove intact.
The operator stops the restored origin, continues with those two, and publishes. The two clusters never run together.
Trigger: after a crash of all origins, the restored one starts too, and its connections to the others take 3 s longer.
The others mark their own disks as damaged first, so H95's rule takes them for the replaced cluster.
Expected: the confirmed version. Got: 200 with the backup's version, without any command.
`--control` empties the restored disk before it returns. `--direct` delays no connection, so the outcome is a race.
`--returned` (H95) starts the restored origin before the crash, so that it sees the site's quorum.
`--undeclared` omits the `recover --replace-site` that brings the edges back, so the restored cluster keeps the later
epoch, and a refusal is right too.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

HAS_RETURNED = "--returned" in ARGUMENTS
IS_DECLARED = IS_CONTROL or "--undeclared" not in ARGUMENTS


def start_without_others(cluster, origins):
    options = [f"--without={origin['name']}" for origin in cluster.origins if origin not in origins]
    for origin in origins:
        cluster.start_node(origin)
    has_recovered = wait_until(lambda: cluster.run_command("recover", *options).returncode == 0, 30, 0.5)
    require_condition(has_recovered, f"`recover` with {options} failed for 30 s")
    for origin in origins:
        cluster.wait_until_ready(origin)


def kill_origins(cluster):
    for origin in cluster.origins:
        cluster.kill_node(origin)


@pytest.mark.bug("H95", "--returned")
@pytest.mark.bug("L61")
@pytest.mark.bug("L61", "--undeclared")
def test_abandoned_restore_supersedes_site():
    with ConsensusCluster(3) as cluster:
        restored_origin, *intact_origins = cluster.origins
        backup_directory = cluster.directory / "backup"
        cluster.publish_files({"index": b"backed up"})
        run_checked(cluster, "backup", backup_directory)
        cluster.publish_files({"index": b"before the outage"})
        time.sleep(0.5)
        kill_origins(cluster)
        cluster.erase_disk(restored_origin)
        run_checked(cluster, "restore", "--replace-site", backup_directory, config=restored_origin["config"])
        start_without_others(cluster, [restored_origin])
        kill_origins(cluster)
        start_without_others(cluster, intact_origins)
        if IS_DECLARED:
            run_checked(cluster, "recover", "--accept-data-loss", "--replace-site")
        cluster.publish_files({"index": b"confirmed"})
        if IS_DECLARED:
            require_condition(cluster.fetch_until_answered("/index", 20)[1] == b"confirmed", "the site does not serve")

        if HAS_RETURNED:
            cluster.start_node(restored_origin)
            is_marked = wait_until(lambda: "damaged" in cluster.run_command("origins list").output, 60, 0.5)
            require_condition(is_marked, "the restored origin did not mark its disk")
        kill_origins(cluster)
        if IS_CONTROL:
            cluster.erase_disk(restored_origin)
        proxies = {} if "--direct" in ARGUMENTS else cluster.route_through_proxies()
        delayed_proxies = [proxy for (source, _), proxy in proxies.items() if source == restored_origin["name"]]
        for proxy in delayed_proxies:
            proxy.is_sending.clear()
        for origin in cluster.origins:
            cluster.start_node(origin)
        time.sleep(3)
        for proxy in delayed_proxies:
            proxy.is_sending.set()
        status, body, _ = cluster.fetch_until_answered("/index", 15)
        print(cluster.run_command("origins list").output)
        require_condition(status != 0 or not IS_DECLARED, f"the edge does not answer: {body}")
    # The declared replacement outranks the restored disk, so only an undeclared one may need an operator.
    assert body == b"confirmed" or (status in (0, 503) and not IS_DECLARED), (
        f"after a crash of all origins, /index, last published as b'confirmed', gets {status} {body[:24]!r}"
    )
