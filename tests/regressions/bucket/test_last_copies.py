"""P3: neither a takedown nor an audit deletes the last copy of a retained file."""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("L250")
def test_takedown_spares_the_files_of_a_pack_that_is_read_wrongly():
    """The bucket's replies were corrupt for two rounds of collection, and the leader deleted the intact pack."""
    files = {f"small/{index}": create_content(index, 4 * KIB) for index in range(10)}
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(files)
        [key] = server.find_keys(files["small/0"])
        pack = server.read_object(key)
        name = next(name for name, content in files.items() if pack.startswith(content))
        taken_down_content = files.pop(name)
        if not IS_CONTROL:
            cluster.proxy.faults["GET"] = "corrupt"
        run_checked(cluster, "takedown", f"/{name}")

        def is_purged():
            return not server.find_keys(taken_down_content)

        require_condition(
            wait_until(lambda: is_purged() or cluster.get_store_report()["collection_epoch"] >= 4, 60, 0.3),
            "fewer than 4 rounds of collection have started",
        )
        assert all(map(server.find_keys, files.values())), "the bucket has lost a retained file"
        assert is_purged() or "taken down" in cluster.run_command("status").stdout
        cluster.proxy.faults.clear()
        assert wait_until(is_purged, 60, 0.3)
        cluster.check_files(files)


@pytest.mark.bug("L251")
def test_audit_spares_the_local_copy_of_a_damaged_object():
    """An origin's first audit after a move deleted the last copy of a file that the bucket was known to lack."""
    files = {"package": create_content("package", 3 * MIB), "other": create_content("other", 8 * MIB)}
    settings = ["publishing.audit_interval=1h"]
    with S3Server() as server, BucketCluster(server, origin_settings=settings, is_configured=False) as cluster:
        cluster.publish_files(files)
        for origin in cluster.origins:
            cluster.add_store_table(origin)
        cluster.restart_origins()
        run_checked(cluster, "store move bucket")
        *others, holder = cluster.origins

        def start_with_audits(origin):
            cluster.edit_config(origin, 'audit_interval = "1h"', 'audit_interval = "200ms"')
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)

        for origin in others:
            cluster.kill_node(origin)
            start_with_audits(origin)
        require_condition(
            wait_until(lambda: all(cluster.measure_directory(origin, "blobs") < MIB for origin in others), 60),
            "the other origins have kept their copies",
        )
        cluster.kill_node(holder)
        require_condition(cluster.measure_directory(holder, "blobs") >= 11 * MIB, "an audit has already run")
        if not IS_CONTROL:
            server.delete_object(*server.find_keys(files["package"]))
            require_condition(
                wait_until(lambda: cluster.get_store_report().get("damaged_blob_count") == 1, 60),
                "the scrub has not found the missing object",
            )
        start_with_audits(holder)
        assert wait_until(lambda: cluster.measure_directory(holder, "blobs") < 8 * MIB, 60)
        cluster.wait_for_rounds(2)
        is_kept = cluster.measure_directory(holder, "blobs") >= 3 * MIB
        assert is_kept or server.find_keys(files["package"]), "the last copy was deleted"
        run_checked(cluster, "store move local")
        cluster.check_files(files)
