"""A running site moves to a bucket and back, and answers every request meanwhile."""

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, S3Server
from regressions.support.cluster import KIB, MIB, create_content, start_command
from regressions.support.commands import run_checked
from regressions.support.http_client import BackgroundLoad
from regressions.support.waiting import wait_until

FILES = {f"small/{index}": create_content(index, 4 * KIB) for index in range(100)} | {
    "empty": b"",
    "package": create_content("package", 3 * MIB),
}
SETTINGS = [setting for setting in PROMPT_COLLECTION if setting.startswith("publishing.")]


def configure_origins(cluster, origins):
    for origin in origins:
        cluster.add_store_table(origin, lines='deletion_delay = "0s"\n')
    cluster.restart_origins()


def test_site_moves_to_the_bucket_and_back_under_load():
    files = FILES | {"image": create_content("image", 65 * MIB)}
    with S3Server() as server, BucketCluster(server, origin_settings=SETTINGS, is_configured=False) as cluster:
        cluster.publish_files(files)
        configure_origins(cluster, cluster.origins)
        assert cluster.get_store_report()["phase"] == "local"
        load = BackgroundLoad(
            cluster, cluster.edges, {f"/{name}": FILES[name] for name in FILES}, connection_count=2, interval=0.02
        )
        run_checked(cluster, "store move bucket")
        for origin in cluster.origins:
            assert wait_until(lambda origin=origin: cluster.measure_directory(origin, "blobs") < MIB, 60)
        files["added"] = create_content("added", MIB)
        cluster.publish_files(files)
        cluster.check_files(files)

        run_checked(cluster, "store move local")
        assert wait_until(lambda: not server.list_objects(), 60), server.list_objects()
        outcomes = load.stop_load()[0]
        assert set(outcomes) == {"ok"}, outcomes
        cluster.proxy.faults["*"] = "reset"
        cluster.erase_caches()
        cluster.check_files(files)
        assert all(cluster.measure_directory(origin, "blobs") > 69 * MIB for origin in cluster.origins)


def test_move_needs_every_origin_and_resumes_after_a_crash():
    with S3Server() as server, BucketCluster(server, origin_settings=SETTINGS, is_configured=False) as cluster:
        cluster.publish_files(FILES)
        configure_origins(cluster, cluster.origins[:2])
        refusal = cluster.run_command("store move bucket")
        assert refusal.returncode != 0 and "origin-2" in refusal.output and "store.url" in refusal.output, (
            refusal.output
        )
        configure_origins(cluster, cluster.origins[2:])

        # The bucket acknowledges objects without storing them.
        cluster.proxy.faults["PUT"] = "discard"
        move = start_command(cluster, "store move bucket")
        assert wait_until(lambda: "has lost an object" in str(cluster.get_store_report()), 60)
        cluster.check_files(FILES)
        cluster.proxy.faults["PUT"] = "hold"
        cluster.restart_origins()
        cluster.proxy.faults.clear()
        output = move.communicate(timeout=90)[0]
        assert move.returncode == 0 and "remain" in output and "The content is in the bucket." in output, output
        for origin in cluster.origins:
            assert wait_until(lambda origin=origin: cluster.measure_directory(origin, "blobs") < MIB, 60)
        cluster.erase_caches()
        cluster.check_files(FILES)
