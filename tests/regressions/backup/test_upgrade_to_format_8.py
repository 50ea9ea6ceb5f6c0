"""A site of release 0.5.0 upgrades node by node under load, and the backups from each stage restore whole."""

import shutil
import threading
from pathlib import Path

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.case import log_line
from regressions.support.cluster import BINARY, KIB, MIB, create_content, get_release_binary
from regressions.support.commands import install_binary, restore_site, run_checked, run_logged
from regressions.support.http_client import BackgroundLoad
from regressions.support.waiting import wait_until

FILES = {f"pool/{index}": create_content(index, 9 * MIB if index == 0 else index * KIB) for index in range(100)}
NETWORK = "198.51.100.0/24"


def has_format_8(origin):
    return (Path(origin["data_directory"]) / "catalog/FORMAT-splitkey-catalog-8").exists()


def export_files(cluster, directory):
    shutil.rmtree(directory, ignore_errors=True)
    run_checked(cluster, "export", directory)
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("[!.]*") if path.is_file()}


@pytest.mark.parametrize("uses_bucket", [False, True], ids=["disks", "bucket"])
def test_backups_from_each_stage_of_an_upgrade_restore(tmp_path, uses_bucket):
    previous_binary = get_release_binary("SPLITKEY_0_5")
    kinds = {"full": []} | ({"catalog": ["--catalog-only"]} if uses_bucket else {})
    snapshots, confirmed, failures, is_upgraded = {}, {"hello.txt": b"hello\n", **FILES}, [], threading.Event()

    def back_up_site(stage):
        expected = dict(confirmed)
        for kind, arguments in kinds.items():
            result = run_logged(cluster, "backup", tmp_path / kind, *arguments)
            assert result.returncode == 0 and not list((tmp_path / kind).glob("catalog.*")), result.output
            snapshots[shutil.copytree(tmp_path / kind, tmp_path / f"{kind}-{stage}")] = expected

    def publish_continuously():
        while not is_upgraded.wait(0.2):
            files = {f"new/{len(confirmed)}": create_content(("new", len(confirmed)), 20 * KIB)}
            process = cluster.start_publish(files)
            output = process.communicate()[0]
            failures.append(output) if process.returncode else confirmed.update(files)

    with (
        S3Server() as server,
        DeployedBucketCluster(server, is_configured=uses_bucket, binary=previous_binary) as cluster,
    ):
        cluster.publish_files(FILES | {"secret": b"secret"})
        run_checked(cluster, "takedown", "/secret")
        run_checked(cluster, "block", NETWORK)
        if uses_bucket:
            assert wait_until(lambda: not server.find_keys(b"secret"), 60, 0.5)
        load = BackgroundLoad(
            cluster, cluster.edges, {f"/{name}": own for name, own in FILES.items()}, 4, 0.02, is_wget=True
        )
        publisher = threading.Thread(target=publish_continuously, daemon=True)
        publisher.start()
        back_up_site("previous")
        install_binary(cluster, BINARY)
        for node in cluster.origins + cluster.edges:
            run_checked(cluster, "restart", config=node["config"])
            if node is cluster.origins[1]:
                back_up_site("mixed")
        assert wait_until(lambda: all(map(has_format_8, cluster.origins)), 60)
        back_up_site("upgraded")
        is_upgraded.set()
        publisher.join()
        outcomes, latency = load.stop_load()
        log_line(outcomes, latency, len(confirmed))
        assert not failures and set(outcomes) == {"ok"}
        assert export_files(cluster, tmp_path / "export") == confirmed

        for directory, expected in snapshots.items():
            restore_site(cluster, directory)
            assert expected.items() <= export_files(cluster, tmp_path / "export").items() <= confirmed.items()
            assert NETWORK in run_checked(cluster, "blocks").stdout
            assert len(run_checked(cluster, "takedown --list").stdout.splitlines()) == 1
            cluster.check_files({"pool/1": FILES["pool/1"]})
