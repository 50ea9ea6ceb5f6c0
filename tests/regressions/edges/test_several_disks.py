"""An edge with several disks uses all of them, and carries on without one that fails, hangs or is unmounted."""

import asyncio
import contextlib
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.disks import HangingDisk, create_loop_disk
from regressions.support.http_client import BackgroundLoad, fetch_paths
from regressions.support.waiting import wait_until

TIMEOUT = 60
# The files exceed this, so that reads reach the disks.
EDGE_SETTINGS = ["cache.memory_size=4MiB", "cache.disk_size=1GiB"]


class FailingDisk:
    """ext4, which answers EIO after a shutdown."""

    def __init__(self, mount_point):
        self.disk = create_loop_disk(mount_point, 256 * MIB)

    def start_fault(self):
        subprocess.run(["sync", "-f", self.disk.path], check=True)
        self.disk.drop_unsynced_writes()

    def end_fault(self):
        # This succeeds only if the edge has closed its files.
        self.disk.unmount_disk()
        self.disk.mount_disk()

    def close(self):
        subprocess.run(["umount", "--lazy", self.disk.path], check=False)


class UnmountedDisk(FailingDisk):
    def start_fault(self):
        subprocess.run(["umount", "--lazy", self.disk.path], check=True)

    def end_fault(self):
        assert not list(self.disk.path.iterdir()), "the edge wrote below the empty mount point"
        self.disk.mount_disk()


def create_files(name, count, size=300_000):
    return {f"/{name}/{index}": create_content((name, index), size) for index in range(count)}


def add_disk(edge, directory, size="1 GiB"):
    with open(edge["config"], "a") as file:
        file.write(f'\n[[cache.extra_disks]]\ndirectory = "{directory}"\nsize = "{size}"\n')


def restart_edge(cluster):
    cluster.kill_node(cluster.edges[0])
    cluster.start_node(cluster.edges[0])
    cluster.wait_until_ready(cluster.edges[0])


def wait_for_disks(cluster, *directories):
    expected = {f'edge_cache_disk_up{{directory="{directory}"}}' for directory in directories}

    def list_disks():
        return set(cluster.get_metrics(cluster.edges[0], "cache_disk_up"))

    assert wait_until(lambda: list_disks() == expected, TIMEOUT), f"the disks in use are {list_disks()}"


def list_stored_paths(directory, files):
    packs = []
    for path in directory.glob("packs/*"):
        with contextlib.suppress(FileNotFoundError):
            packs.append(path.read_bytes())
    blocks = {pack[offset : offset + 32] for pack in packs for offset in range(0, len(pack), 4096)}
    return {path for path, content in files.items() if content[:32] in blocks}


def download_files(cluster, files):
    """Returns the number of bytes that the edge had to fill."""

    def count_filled_bytes():
        return cluster.sum_metrics(cluster.edges[0], 'cache_read_bytes_total{tier="fill"}')

    earlier_count = count_filled_bytes()
    assert asyncio.run(fetch_paths(cluster, cluster.edges[0], files, files)) == {"ok": len(files)}
    return count_filled_bytes() - earlier_count


def store_files(cluster, files, directories):
    """Returns the paths that each of `directories` has, once they have all."""

    def find_paths():
        download_files(cluster, files)
        paths = [list_stored_paths(directory, files) for directory in directories]
        return set().union(*paths) == files.keys() and paths

    cluster.publish_files(files)
    paths = wait_until(find_paths, TIMEOUT)
    assert paths, f"some files are on none of {directories}"
    return paths


def test_disks_share_new_content_by_size_and_keep_the_cache_of_release_0_4():
    with Cluster(edge_settings=EDGE_SETTINGS, binary=get_release_binary("SPLITKEY_0_4")) as cluster:
        edge, old_files = cluster.edges[0], create_files("old", 30)
        first, second = Path(edge["data_directory"], "cache"), cluster.directory / "second"
        store_files(cluster, old_files, [first])
        second.mkdir()
        add_disk(edge, second, "3 GiB")
        install_binary(cluster, get_release_binary("SPLITKEY_0_5"))
        run_checked(cluster, "restart", config=cluster.origins[0]["config"])
        install_binary(cluster, BINARY)
        run_checked(cluster, "restart", config=edge["config"])
        wait_for_disks(cluster, first, second)
        assert download_files(cluster, old_files) == 0

        new_files = create_files("new", 400, 20_000)
        first_paths, second_paths = store_files(cluster, new_files, [first, second])
        # The mean is 100, and the standard deviation 9.
        assert 50 < len(first_paths) < 150 and not first_paths & second_paths
        restart_edge(cluster)
        wait_for_disks(cluster, first, second)
        assert download_files(cluster, old_files | new_files) == 0


def test_second_path_to_a_directory_is_not_used(cluster):
    edge = cluster.edges[0]
    (cluster.directory / "alias").symlink_to(Path(edge["data_directory"], "cache"))
    add_disk(edge, cluster.directory / "alias")
    restart_edge(cluster)
    assert wait_until(lambda: "another disk has the same directory" in Path(edge["log"]).read_text(), TIMEOUT)
    assert wait_until(lambda: cluster.sum_metrics(edge, "cache_disk_up") == 1, TIMEOUT)


@pytest.mark.parametrize(
    ("disk_type", "moment"),
    [
        *(
            (disk_type, moment)
            for disk_type in (FailingDisk, UnmountedDisk, HangingDisk)
            for moment in ("start", "load")
        ),
        (HangingDisk, "start of the first disk"),
    ],
)
def test_edge_carries_on_without_a_disk_and_takes_it_back(disk_type, moment):
    with Cluster(edge_settings=EDGE_SETTINGS) as cluster, contextlib.ExitStack() as stack:
        edge, files = cluster.edges[0], create_files("old", 60)
        first, second = Path(edge["data_directory"], "cache"), cluster.directory / "mount" / "splitkey"
        cluster.kill_node(edge)
        faulty, healthy = (first, second) if moment.endswith("first disk") else (second, first)
        disk = stack.enter_context(contextlib.closing(disk_type(first if faulty == first else second.parent)))
        second.mkdir(parents=True)
        add_disk(edge, second)
        restart_edge(cluster)
        wait_for_disks(cluster, faulty, healthy)
        faulty_paths, healthy_paths = store_files(cluster, files, [faulty, healthy])

        if moment == "load":
            cold_files = create_files("cold", 100)
            cluster.publish_files(cold_files)
            load = BackgroundLoad(cluster, [edge], files | cold_files, interval=0.02)
            stack.callback(load.stop_load)
            require_condition(wait_until(lambda: load.outcomes["ok"] > 20, TIMEOUT), "the load does not run")
            disk.start_fault()
            wait_for_disks(cluster, healthy)
            assert load.stop_load()[0].keys() == {"ok"}
        else:
            cluster.kill_node(edge)
            disk.start_fault()
            restart_edge(cluster)
            wait_for_disks(cluster, healthy)
        assert download_files(cluster, {path: files[path] for path in healthy_paths}) == 0
        download_files(cluster, files)
        store_files(cluster, create_files("new", 10), [healthy])
        disk_name = "cache" if faulty == first else "extra-1"
        message = f"carries on without a cache disk: {disk_name}"
        assert wait_until(lambda: message in cluster.run_command("status").stdout, TIMEOUT)

        withdrawn = {path: files[path] for path in (min(faulty_paths), min(healthy_paths))}
        run_checked(cluster, "takedown", *withdrawn)
        assert wait_until(lambda: not list_stored_paths(healthy, withdrawn), TIMEOUT)
        disk.end_fault()
        wait_for_disks(cluster, faulty, healthy)
        assert wait_until(lambda: not list_stored_paths(faulty, withdrawn), TIMEOUT)
        assert list_stored_paths(faulty, files) == faulty_paths - withdrawn.keys()
        assert all(store_files(cluster, create_files("last", 40, 20_000), [faulty, healthy]))


@pytest.mark.bug("X745", xfail=True)
def test_takedown_misses_a_disk_that_is_no_longer_listed():
    """PUB-15: an edge does not remember the directories that `cache.extra_disks` had, so their content stays."""
    with Cluster(edge_settings=EDGE_SETTINGS) as cluster:
        edge, files = cluster.edges[0], create_files("old", 30)
        config, first, second = Path(edge["config"]), Path(edge["data_directory"], "cache"), cluster.directory / "disk"
        earlier_text = config.read_text()
        second.mkdir()
        add_disk(edge, second)
        restart_edge(cluster)
        wait_for_disks(cluster, first, second)
        withdrawn = {min(paths): files[min(paths)] for paths in store_files(cluster, files, [first, second])}
        if not IS_CONTROL:
            config.write_text(earlier_text)
        restart_edge(cluster)
        run_checked(cluster, "takedown", *withdrawn)
        require_condition(wait_until(lambda: not list_stored_paths(first, withdrawn), TIMEOUT), "no takedown arrived")
        assert wait_until(lambda: not list_stored_paths(second, withdrawn), 10)
