"""Directed checks of roles, join tokens, limits on clients, statistics and the publishing of a bucket."""

import concurrent.futures
import re
import subprocess
import time
from pathlib import Path

from promises.clients import Connection, Response
from promises.history import History
from promises.site import Site
from promises.writers import read_tree
from regressions.support.cluster import KIB, MIB, create_content, write_files
from regressions.support.http_client import create_passthrough_context, fetch_path
from regressions.support.waiting import wait_until

RULES = """
[[rule]]
name = "denied"
action = "deny"
paths = ["/denied"]

[[rule]]
name = "quota"
action = "limit"
paths = ["/quota"]
bytes_per_day = "3 MiB"

[[rule]]
name = "rate"
action = "limit"
paths = ["/rate"]
bytes_per_second = "256 KiB"
"""
DENIED_TARGETS = ["/denied/file", "//denied/./file", "/%64enied/file", "/rate/../denied/file?version=1", "/denied/"]


def check_equal(history: History, rule: str, subject: str, actual: object, expected: object) -> None:
    history.record_event(f"check of {rule}")
    history.check_condition(actual == expected, rule, f"{subject}: got {actual!r:.300}, expected {expected!r:.300}")


def check_publisher_role(site: Site, history: History) -> None:
    source, output = site.directory / "role-source", site.directory / "role-credential"
    write_files(source, {"inner/file": b"content"})
    site.run_checked("publish", source, "--prefix=/other")
    site.run_checked("enroll", "job", "--role=publisher", "--prefix=/own", "--output", output)
    config = output / "admin.toml"
    site.run_checked("publish", source, "--prefix=/own", config=config)
    site.run_checked("archives add", "/own/inner", config=config)
    generation = site.read_json("status")["generation"]
    with site.create_file(RULES) as rules, site.create_file("inner/file") as paths:
        commands = [
            f"publish {source} --prefix=/own-2",
            f"publish {source} --prefix=/other --remove-from={paths}",
            f"publish {source} --prefix=/own --immutable=/other",
            "archives add /other/inner",
            "archives remove /other",
            "remove /other/inner/file",
            "hold /other",
            "takedown --yes /own/inner/file",
            f"rules {rules}",
            "block 192.0.2.0/24",
            "stats",
            "store move local",
            "store resume-collection",
            "edges drain edge-0",
            "edges invite other --region=region-0 --address=192.0.2.1",
            f"backup --catalog-only {site.directory}/role-backup",
        ]
        with concurrent.futures.ThreadPoolExecutor(len(commands)) as pool:
            results = list(pool.map(lambda command: site.run_command(command, config=config), commands))
        for command, result in zip(commands, results, strict=True):
            history.record_event("refused command", command=command, output=result.output)
            check_equal(history, "roles", f"`{command}`: {result.output}", result.returncode, 1)
    check_equal(history, "roles", "the generation", site.read_json("status")["generation"], generation)


def check_join_tokens(site: Site, history: History) -> None:
    def invite_edge(name: str) -> str:
        return re.findall(
            r"splitkey1\.\S+", site.run_checked("edges invite", name, "--region=a", "--address=127.0.0.9")
        )[0]

    def join_site(token: str, name: str) -> int:
        command = [site.program, "edge", "join", "--token", token, "--output", site.directory / name, "--timeout=3s"]
        return subprocess.run(command, capture_output=True, check=False).returncode

    cancelled_token, token = invite_edge("partner"), invite_edge("partner")
    codes = [join_site(cancelled_token, "first"), join_site(token, "second"), join_site(token, "second")]
    site.restart_origins()
    codes.append(join_site(token, "third"))
    site.run_checked("revoke", "partner")
    codes.append(join_site(token, "second"))
    check_equal(history, "tokens", "cancelled, new, repeated, other key, revoked", codes, [1, 0, 0, 1, 1])


def check_rules(site: Site, history: History) -> None:
    content = create_content("rules", MIB)
    site.publish_files({f"{name}/file": content for name in ("denied", "quota", "rate")})
    with site.create_file(RULES) as path:
        site.run_checked("rules", path)
    for index, context in enumerate([site.tls_context, create_passthrough_context(site)]):

        def fetch_target(target: str, method: str = "GET") -> Response:
            connection = Connection(site.edges[0]["port"], context, f"127.0.{index + 1}.1")
            connection.send_request(target, method=method)
            response = connection.read_response(method)
            connection.close()
            return response

        for target in DENIED_TARGETS:
            check_equal(
                history, "rules", target, [fetch_target(target, name).status for name in ("GET", "HEAD")], [403] * 2
            )
        statuses = []
        for origin in site.origins[:3] * 2:
            statuses.append(fetch_target("/quota/file").status)
            site.restart_in_place(origin)
        check_equal(history, "rules", "a quota across restarts", statuses, [200] * 3 + [403] * 3)
        start_time = time.monotonic()
        check_equal(history, "rules", "a paced body", fetch_target("/rate/file").body, content)
        check_equal(history, "rules", "a rate limit delays it", time.monotonic() - start_time > 2.5, True)


def check_statistics(site: Site, history: History) -> None:
    site.publish_files({"counted": create_content("counted", 100 * KIB)})
    for edge in site.edges * 5:
        fetch_path(site, "/counted", edge=edge)

    def read_row() -> list[tuple[int, int]]:
        rows = site.read_json("stats", "--by=path")["by"]["path"]
        return [(row["responses"], row["bytes"]) for row in rows if row["key"] == "/counted"]

    expected = [(5 * len(site.edges), 5 * len(site.edges) * 100 * KIB)]
    wait_until(lambda: read_row() == expected, 30, 1)
    check_equal(history, "statistics", "/counted", read_row(), expected)


def check_bucket_source(site: Site, history: History) -> None:
    """The second version has the first's size and, as a rule, its date."""
    for version in range(3):
        files = {f"pool/{size} +%": create_content((version, size), size) for size in (0, KIB, 9 * MIB)}
        for name, content in {**files, ".env": b"secret"}.items():
            site.server.write_object(f"source/{name}".replace("%", "%25").replace(" +", "%20%2B"), content)
        site.run_checked("publish", "s3://mirror/source", "--prefix=/imported", "--delete")
        directory = Path(site.directory, f"imported-{version}")
        site.run_checked("export", directory, "--prefix=/imported")
        check_equal(history, "bucket source", f"version {version}", read_tree(directory) == files, True)


def check_controls(site: Site, history: History) -> None:
    for check in (check_publisher_role, check_join_tokens, check_rules, check_statistics, check_bucket_source):
        check(site, history)
