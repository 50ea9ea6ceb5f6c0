"""HTTP-2, P1: after a directory's redirect moves, `wget -r -c` joins two releases, and `wget -r -N` and `lftp mirror` keep the old one.

These clients follow the redirect of the directory, which passes on no date and no guard, and then request each file below
the new target. Neither target has ever changed, so the origin answers 206 or 304.
Trigger: /latest redirects to /release-1, the client mirrors /latest/, the redirect moves to /release-2, the client runs again.
  resume: the first run is cut inside image.iso.   refresh: no fault; the files have equal sizes and modification times.
Expected: release 2 or a failure. Got: exit 0 with a mixed image.iso (wget resume), or with release 1 (refresh).

`--control` makes /latest a symlink and moves that instead.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W5")
def test_mirror_joins_versions_after_moved_directory_redirect(cluster):
    failures = []
    tree, contents = cluster.directory / "tree", {number: create_content(number, 4 * MIB) for number in (1, 2)}
    for number, content in contents.items():
        write_files(tree, {f"release-{number}/{scenario}/image.iso": content for scenario in ("resume", "refresh")})
        os.utime(tree / f"release-{number}/resume/image.iso", (1_700_000_000 + number * 86400,) * 2)
        os.utime(tree / f"release-{number}/refresh/image.iso", (1_700_000_000,) * 2)
    proxy = TruncatingProxy(cluster.edges[0]["port"])

    def select_release(number):
        if IS_CONTROL:
            (tree / "latest").unlink(missing_ok=True)
            (tree / "latest").symlink_to(f"release-{number}")
        require_condition(cluster.run_command("publish", tree).returncode == 0, "the publish failed")
        if not IS_CONTROL:
            apply_settings(
                cluster,
                f'[[location]]\nprefix = "/latest"\nredirect = "/release-{number}"\nredirect_status = 302\n',
            )

    def run_mirror(client, scenario):
        directory, url = (
            cluster.directory / f"{client}-{scenario}",
            f"https://localhost:{proxy.port}/latest/{scenario}/",
        )
        directory.mkdir(exist_ok=True)
        command = {
            "lftp": [
                "lftp",
                "-c",
                f"set ssl:ca-file {cluster.ca_certificate}; set net:max-retries 1; mirror {'-c' if scenario == 'resume' else ''} {url} .",
            ],
            "wget": [
                "wget",
                f"--ca-certificate={cluster.ca_certificate}",
                "--tries=1",
                "-r",
                "-l1",
                "-nd",
                "-A",
                "iso",
                "-c" if scenario == "resume" else "-N",
                url,
            ],
        }[client]
        exit_code = run_program(*command, cwd=directory, env={**os.environ, "HOME": str(cluster.directory)}).returncode
        saved = (directory / "image.iso").read_bytes()
        is_mixed = saved[:1000] == contents[1][:1000] and saved[-1000:] == contents[2][-1000:]
        return exit_code, {contents[1]: "release 1", contents[2]: "release 2"}.get(
            saved, "a mix of both releases" if is_mixed else "a prefix"
        )

    cases = [(client, scenario) for scenario in ("resume", "refresh") for client in ("lftp", "wget")]
    select_release(1)
    for client, scenario in cases:
        # After the cut, the edge stays unreachable for the rest of the run.
        proxy.schedule_cuts(MIB, int(scenario == "resume"), lambda: proxy.schedule_cuts(0, 1000))
        result = run_mirror(client, scenario)
        require_condition(
            result[1] == ("a prefix" if scenario == "resume" else "release 1"),
            f"first run of {client} {scenario}: {result}",
        )
    select_release(2)
    for client, scenario in cases:
        exit_code, description = run_mirror(client, scenario)
        summary = f"{client} {scenario}: exit {exit_code} with {description}"
        print(summary)
        if exit_code == 0 and description != "release 2":
            failures.append(summary)
    assert not failures, "; ".join(failures) or "every client had release 2 or failed"
