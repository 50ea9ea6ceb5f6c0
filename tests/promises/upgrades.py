"""Upgrades by the steps of docs/upgrading.md, and restores by those of docs/backup.md."""

import os
import subprocess
import time
import types
import urllib.parse
from pathlib import Path
from typing import Any

from promises.history import History
from promises.site import Site
from promises.workload import Workload
from regressions.support.case import log_line
from regressions.support.cluster import BINARY, KIB, MIB, create_content, write_files
from regressions.support.http_client import SlowDownload, create_passthrough_context, fetch_when_available
from regressions.support.waiting import wait_until

# So that the image's downloads are long downloads.
ORIGIN_SETTINGS = ["tagging.min_takeover_size=32MiB"]
SETTINGS = '[[location]]\nprefix = "/old"\nredirect = "/static/pool"\nheaders.X-Site = "1"\n'
STATIC_FILES = {
    **{f"pool/{index}.deb": create_content(index, index * index * 97) for index in range(60)},
    "pool/large.iso": create_content("large", 9 * MIB + 1),
    "pool/copy.deb": create_content(7, 7 * 7 * 97),
    "site/index.html": b"<p>index</p>",
    os.fsdecode(b"names/\xff \xc3\xa4+%"): b"name",
    **{name: name.encode() * KIB for name in ("dists/Release", "dists/omitted", "dists/removed", "dists/illegal")},
}
STATIC_PATHS = [f"/static/{urllib.parse.quote(os.fsencode(name))}" for name in STATIC_FILES]
STATIC_PATHS += ["/static/current/Release", "/static/site/", "/static/empty/", "/static/pool/", "/old/3.deb"]


def write_static_archive(site: Site, minor_version: int) -> None:
    """Uses each kind of record that release 0.`minor_version`.0 has."""
    source = site.directory / "static"
    publish = lambda *arguments: site.run_checked("publish", source, "--prefix=/static", *arguments)
    write_files(source, STATIC_FILES)
    (source / "empty").mkdir()
    (source / "current").symlink_to("dists")
    publish("--immutable=/static/pool")
    write_files(source, {"dists/Release": b"second" * KIB})
    (source / "dists/omitted").unlink()
    publish("--delete-after=3days")
    generation = site.read_json("status")["generation"]
    write_files(source, {"dists/Release": b"third" * KIB})
    publish()
    site.run_checked("rollback", generation)
    site.run_checked("remove", "/static/dists/removed")
    site.run_checked("revoke", "--force", "retired-edge")
    if minor_version >= 2:
        site.run_checked("takedown", "/static/dists/illegal")
    if minor_version >= 3:
        with site.create_file(SETTINGS) as path:
            site.run_checked("settings", path)
        site.run_checked("hold", "/static/dists")


def describe_static_archive(site: Site, generations: list[int], has_dates: bool = True) -> dict[str, Any]:
    """Returns what clients and administrators can read of it. Without `has_dates`, that excludes the resume guard."""
    values: dict[str, Any] = {}
    for index, path in enumerate(STATIC_PATHS):
        edge = site.edges[index % len(site.edges)]
        status, headers, body = fetch_when_available(site, path, edge=edge)
        values[f"{path} status"] = (status, headers.get("location"), headers.get("x-site"))
        # Releases differ in the markup and dates of listings.
        if status == 200 and not path.endswith("/"):
            values[f"{path} body"] = (body, headers["etag"], "immutable" in headers["cache-control"])
            if has_dates:
                values[f"{path} date"] = headers["last-modified"]
                values[f"{path} resumption"] = fetch_when_available(site, path, {"Range": "bytes=2-"}, edge=edge)[0]
    for generation in generations:
        directory = site.directory / f"export-{time.monotonic()}"
        site.run_checked("export", directory, "--generation", generation, "--prefix=/static")
        for path in directory.rglob("*"):
            # Only later releases skip content that is taken down.
            if path.name != "illegal":
                value = os.readlink(path) if path.is_symlink() else path.is_dir() or path.read_bytes()
                values[f"generation {generation} {str(path.relative_to(directory))!r}"] = value
    return values


def list_static_generations(site: Site) -> list[int]:
    """Call it right after `write_static_archive`."""
    numbers = [entry["generation"] for entry in site.read_json("history")["generations"]]
    return [number for number in numbers if site.run_command("ls", "/static", "--generation", number).returncode == 0]


def compare_values(history: History, step: str, expected: dict[str, Any], actual: dict[str, Any]) -> None:
    log_line(f"{step}: comparing {len(expected)} values")
    for key in expected.keys() | actual.keys():
        description = f"{step}: {key} is {actual.get(key)!r:.120}, expected {expected.get(key)!r:.120}"
        history.record_event("stored value")
        history.check_condition(expected.get(key) == actual.get(key), "stored data", description)


def check_static_protections(site: Site, history: History, step: str, minor_version: int) -> None:
    source = site.directory / f"change-{time.monotonic()}"
    write_files(source, {"pool/1.deb": b"other"})
    results = {"immutable prefix": site.run_command("publish", source, "--prefix=/static")}
    if minor_version >= 3:
        results["hold"] = site.run_command("publish", source, "--prefix=/static/dists")
    for name, result in results.items():
        history.check_condition(result.returncode == 1, "stored data", f"{step}: the {name} is lost: {result.output}")
    revoked = site.read_json("status")["revoked_edges"]
    history.check_condition("retired-edge" in revoked, "stored data", f"{step}: the revoked edges are {revoked}")
    listing = site.run_checked("ls", "/static/dists/omitted")
    history.check_condition("expires" in listing, "stored data", f"{step}: the expiry time is lost: {listing}")


def check_restore(site: Site, history: History, backup: Path, generations: list[int], expected: dict[str, Any]) -> None:
    old_date = fetch_when_available(site, "/static/pool/9.deb")[1]["last-modified"]
    site.restore_backup(backup)
    expected = {key: value for key, value in expected.items() if not key.endswith((" date", " resumption"))}
    compare_values(history, f"restore of {backup.name}", expected, describe_static_archive(site, generations, False))
    statuses = [
        fetch_when_available(site, "/static/pool/9.deb", fields)[0]
        for fields in ({"If-Modified-Since": old_date}, {"Range": "bytes=2-"})
    ]
    history.check_condition(statuses == [200, 412], "restore", f"a date and a resumption got {statuses}")
    site.publish_files({"after-restore": backup.name.encode()})


def check_direct_upgrade(site: Site, history: History, minor_version: int) -> None:
    """`site` runs release 0.`minor_version`.0."""
    step, backup = f"data of 0.{minor_version}.0", site.directory / f"backup-0.{minor_version}.0"
    write_static_archive(site, minor_version)
    generations = list_static_generations(site)
    expected = describe_static_archive(site, generations)
    has_backup = site.run_command("backup", "--help").returncode == 0
    if has_backup:
        site.run_checked("backup", backup)
    for node in site.origins + site.edges:
        site.kill_node(node)
    site.install_binary(BINARY)
    site.start_nodes(site.origins + site.edges)
    wait_for_newest_format(site)
    compare_values(history, step, expected, describe_static_archive(site, generations))
    check_static_protections(site, history, step, minor_version)
    site.restart_origins()
    compare_values(history, f"{step}, restarted", expected, describe_static_archive(site, generations))
    if has_backup:
        check_restore(site, history, backup, generations, expected)
        check_static_protections(site, history, backup.name, minor_version)


def wait_for_newest_format(site: Site) -> None:
    markers = [Path(origin["data_directory"], "catalog/FORMAT-splitkey-catalog-8") for origin in site.origins]
    assert wait_until(lambda: all(map(Path.exists, markers)), 120), "the catalog has not reached format 8"


def start_downloads(site: Site, image: bytes) -> list[SlowDownload]:
    """The one in `passthrough` mode keeps its origin's process running after a restart."""
    passthrough_site = types.SimpleNamespace(tls_context=create_passthrough_context(site))
    downloads = [SlowDownload(site, edge, "/image", image) for edge in site.edges[:2]]
    return [*downloads, SlowDownload(passthrough_site, site.edges[0], "/image", image)]


def finish_downloads(history: History, step: str, downloads: list[SlowDownload]) -> None:
    for outcome in map(SlowDownload.finish_download, downloads):
        history.record_event("long download")
        history.check_condition(outcome == "ok", "continuity", f"{step}: a long download ended with {outcome}")


def check_rolling_upgrade(site: Site, history: History, seed: int, previous_binary: Path, edges_first: bool) -> None:
    """`site` runs `previous_binary`, which is release 0.5.0. Unless `edges_first`, one edge keeps it until the end."""
    image, backup = create_content("image", 40 * MIB), site.directory / "backup-0.5.0"
    write_static_archive(site, 5)
    generations = list_static_generations(site)
    expected = describe_static_archive(site, generations)
    check_values = lambda step: compare_values(history, step, expected, describe_static_archive(site, generations))
    site.publish_files({"image": image})
    with Workload(site, history, seed, expects_faults=False) as workload:
        downloads, longest_downloads = start_downloads(site, image), start_downloads(site, image)
        time.sleep(5)
        site.run_checked("backup", backup)
        site.install_binary(BINARY)
        for publisher in workload.publishers:
            publisher.programs = [previous_binary, BINARY]
        for node in site.edges + site.origins if edges_first else site.origins + site.edges[1:]:
            site.restart_in_place(node)
            time.sleep(4)
        wait_for_newest_format(site)
        time.sleep(4)
        finish_downloads(history, "upgrade", downloads)
        check_values("upgrade")
        check_static_protections(site, history, "upgrade", 5)
        prefixes = {archive["prefix"] for archive in site.read_json("archives")["archives"]}
        history.check_condition({"/a", "/a/inner", "/b", "/static"} <= prefixes, "upgrade", f"archives: {prefixes}")

        workload.enable_new_features()
        for origin in site.origins:
            site.add_store_table(origin, lines='deletion_delay = "0s"\n')
            site.restart_in_place(origin)
        for store in ("bucket", "local"):
            downloads = start_downloads(site, image)
            log_line(site.run_checked(f"store move {store}")[-200:])
            time.sleep(8)
            finish_downloads(history, f"move to {store}", downloads)
            check_values(f"move to {store}")
            finish_downloads(history, f"upgrade and move to {store}", longest_downloads)
            longest_downloads = []
        if not edges_first:
            site.restart_in_place(site.edges[0])
        problems = site.wait_for_healthy_status()
        history.check_condition(not problems, "upgrade", f"status reports {problems}")
    workload.check_takedowns()
    workload.check_generations()
    site.erase_caches()
    check_values("restart without caches")
    # A new release continues the backups of the previous one.
    subprocess.run(["cp", "-a", backup, backup.with_name("backup-continued")], check=True)
    site.run_checked("backup", backup.with_name("backup-continued"))
    for directory in (backup, backup.with_name("backup-continued")):
        check_restore(site, history, directory, generations, expected)
        check_static_protections(site, history, directory.name, 5)
