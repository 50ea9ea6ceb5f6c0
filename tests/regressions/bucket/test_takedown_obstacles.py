"""BKT-5, PUB-15: whatever keeps one copy of taken-down content delays only that copy, and `status` reports it."""

import contextlib
import json
import re
import subprocess
from pathlib import Path

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, FaultyRequestHandler, S3Server
from regressions.support.bucket_faults import add_origin_proxies
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, create_content, start_command
from regressions.support.commands import run_checked
from regressions.support.disks import HangingDisk, get_blob_path
from regressions.support.waiting import wait_until

TIMEOUT = 60


def list_overdue_takedowns(cluster):
    problems = json.loads(cluster.run_command("status", "--json").stdout)["problems"]
    return [problem["message"] for problem in problems if problem["kind"] == "takedown_overdue"]


def use_cache_disk(cluster, directory):
    line = f'cache_disks = [{{ directory = "{directory}", size = "1GiB" }}]'
    cluster.edit_config(cluster.origins[0], r"\[store\]\n", f"[store]\n{line}\n")
    cluster.restart_origins()


def has_content(directory, content):
    for path in directory.glob("*/*"):
        with contextlib.suppress(FileNotFoundError):
            if content[:256] in path.read_bytes():
                return True
    return False


class LockedKeyHandler(FaultyRequestHandler):
    def do_POST(self):
        results = b""
        for key in re.findall(rb"<Key>(.*?)</Key>", self.rfile.read(int(self.headers["Content-Length"]))):
            if key.decode() == self.server.locked_key:
                results += b"<Error><Key>%s</Key><Code>AccessDenied</Code><Message>locked</Message></Error>" % key
            else:
                self.server.store.delete_object(key.decode())
                results += b"<Deleted><Key>%s</Key></Deleted>" % key
        self.send_reply(200, [], b"<DeleteResult>%s</DeleteResult>" % results)


@pytest.mark.bug("X740")
def test_locked_key_delays_only_its_object():
    """One key that could not be deleted kept the records of its whole batch, and no problem named the takedown."""
    files = {name: create_content(name, MIB) for name in ("locked", "secret", "removed")}
    with S3Server() as server, BucketCluster(server, origin_settings=PROMPT_COLLECTION) as cluster:
        cluster.publish_files(files)
        proxy, [key] = cluster.proxy, server.find_keys(files["locked"])
        proxy.RequestHandlerClass, proxy.store, proxy.locked_key = LockedKeyHandler, server, None if IS_CONTROL else key
        cluster.restart_origins()
        run_checked(cluster, "takedown", "/locked", "/secret")
        run_checked(cluster, "remove", "/removed")

        def has_object_count(count):
            return cluster.get_store_report().get("object_count") == len(server.list_objects()) == count

        assert wait_until(lambda: has_object_count(1 if IS_CONTROL else 2), TIMEOUT, 0.5), cluster.get_store_report()
        assert IS_CONTROL or wait_until(lambda: "locked" in str(list_overdue_takedowns(cluster)), 2 * TIMEOUT, 0.5)
        proxy.locked_key = None
        is_purged = wait_until(lambda: has_object_count(1) and not list_overdue_takedowns(cluster), TIMEOUT, 0.5)
        assert is_purged, cluster.run_command("store status").output


@pytest.mark.bug("X602")
def test_leader_with_read_only_key_blocks_takedown():
    """The leader could read the bucket, but neither write nor delete."""
    files = {name: create_content(name, 4 * KIB) for name in ("secret", "other")}
    with S3Server() as server, BucketCluster(server) as cluster:
        proxies = add_origin_proxies(cluster)
        cluster.publish_files(files)
        if not IS_CONTROL:
            proxies[cluster.find_leader()["name"]].faults = {"PUT": "forbid", "DELETE": "forbid"}
        run_checked(cluster, "takedown", "/secret")
        assert wait_until(lambda: not server.find_keys(files["secret"]), TIMEOUT, 0.5), cluster.get_store_report()
        cluster.check_files({"other": files["other"]})


@pytest.mark.bug("X602")
def test_leader_without_bucket_blocks_move():
    """Only the leader copied, so a move that had started never ended."""
    files = {"package": create_content("package", MIB)}
    with S3Server() as server, BucketCluster(server, is_configured=False) as cluster:
        cluster.publish_files(files)
        for origin in cluster.origins:
            cluster.add_store_table(origin)
        proxies = add_origin_proxies(cluster)
        leader_proxy = proxies[cluster.find_leader()["name"]]
        for proxy in proxies.values():
            proxy.faults["PUT"] = "forbid"
        move = start_command(cluster, "store move bucket")
        require_condition(
            wait_until(lambda: cluster.get_store_report().get("phase") == "moving_to_bucket", TIMEOUT), "no move runs"
        )
        for proxy in proxies.values():
            proxy.faults = {"*": "reset"} if proxy is leader_proxy and not IS_CONTROL else {}
        assert wait_until(lambda: move.poll() == 0, TIMEOUT), cluster.get_store_report()
        assert server.find_keys(files["package"])


@pytest.mark.bug("X741")
def test_takedown_reaches_the_former_cache(tmp_path):
    """After a change from `store.cache_size` to `store.cache_disks`, nothing deleted from `cache/`."""
    secret = create_content("secret", MIB)
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        directory = Path(cluster.origins[0]["data_directory"]) / "cache"
        cluster.publish_files({"secret": secret})
        cluster.check_files({"secret": secret})
        require_condition(wait_until(lambda: has_content(directory, secret), TIMEOUT), "nothing is cached")
        if not IS_CONTROL:
            use_cache_disk(cluster, tmp_path / "disk")
        run_checked(cluster, "takedown", "/secret")
        assert wait_until(lambda: not has_content(directory, secret), 20, 0.5)


@pytest.mark.bug("X742")
def test_hanging_cache_disk_delays_only_its_copies(tmp_path):
    """Each deletion from the blob store first waited for every cache disk."""
    secrets = {name: create_content(name, MIB) for name in ("first", "second")}
    with (
        S3Server() as server,
        BucketCluster(server, 1) as cluster,
        contextlib.closing(HangingDisk(tmp_path / "disk")) as disk,
    ):
        use_cache_disk(cluster, tmp_path / "disk/cache")
        run_checked(cluster, "store move local")
        cluster.publish_files(secrets)
        if not IS_CONTROL:
            disk.start_fault()
        for name, content in secrets.items():
            path = get_blob_path(cluster.origins[0], content)
            require_condition(path.exists(), "the origin lacks the blob")
            run_checked(cluster, "takedown", f"/{name}")
            assert wait_until(lambda path=path: not path.exists(), 20), name
        assert IS_CONTROL or wait_until(lambda: "does not answer" in str(list_overdue_takedowns(cluster)), TIMEOUT, 0.5)
        disk.end_fault()
        assert wait_until(lambda: not list_overdue_takedowns(cluster), TIMEOUT, 0.5)


@pytest.mark.bug("X605")
def test_status_reports_content_on_a_read_only_cache_disk(tmp_path):
    secret, disk = create_content("secret", MIB), tmp_path / "disk"
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", disk], check=True)
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        use_cache_disk(cluster, disk / "cache")
        cluster.publish_files({"secret": secret})
        cluster.check_files({"secret": secret})
        require_condition(wait_until(lambda: has_content(disk / "cache", secret), TIMEOUT), "nothing is cached")
        if not IS_CONTROL:
            subprocess.run(["mount", "-o", "remount,ro", disk], check=True)
        run_checked(cluster, "takedown", "/secret")
        assert IS_CONTROL or wait_until(lambda: str(disk) in str(list_overdue_takedowns(cluster)), TIMEOUT, 0.5)
        subprocess.run(["mount", "-o", "remount,rw", disk], check=True)
        assert wait_until(lambda: not has_content(disk / "cache", secret), TIMEOUT)
        assert wait_until(lambda: not list_overdue_takedowns(cluster), TIMEOUT, 0.5)


@pytest.mark.bug("X746", xfail=True)
def test_takedown_stays_in_a_pack_that_cannot_be_rewritten():
    """The pack is the only copy of another file, and the bucket takes no copy of that."""
    files = {name: create_content(name, 4 * KIB) for name in ("secret", "other")}
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(files)
        if not IS_CONTROL:
            cluster.proxy.faults["PUT"] = "forbid"
        run_checked(cluster, "takedown", "/secret")
        wait_until(lambda: not server.find_keys(files["secret"]) or list_overdue_takedowns(cluster), 30, 0.5)
        require_condition(server.find_keys(files["other"]), "the other file is lost")
        assert not server.find_keys(files["secret"])
