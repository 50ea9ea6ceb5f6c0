"""HTTP-2, P1: after a redirect moves, `wget -c --trust-server-names` and plain `axel` join two releases and exit 0.

The redirect applies the resume guard only to a request with a partial `Range`. These clients follow it without one and
send their `Range` only to the target, which has never changed and answers 206.
Trigger: /latest.iso redirects to /release-1/image.iso, the download is cut, the redirect moves to /release-2/image.iso, and the
same command runs again. Expected: release 2 or a failure. Got: exit 0 with the start of release 1 and the rest of release 2.

`--control` replaces the first target's content and leaves the redirect alone. axel is skipped if it is absent.
"""

import os
import shutil

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W5")
def test_resume_joins_versions_after_moved_redirect(cluster):
    failures = []
    contents = {number: create_content(number, 8 * MIB) for number in (1, 2)}
    cluster.publish_files({f"release-{number}/image.iso": content for number, content in contents.items()})
    proxy = TruncatingProxy(cluster.edges[0]["port"])
    commands = [["wget", f"--ca-certificate={cluster.ca_certificate}", "--tries=1", "-c", "--trust-server-names"]]
    # axel's host name verification rejects the development certificate.
    commands += [["axel", "--insecure", "--output=image.iso"]] if shutil.which("axel") else []

    def set_redirect(number):
        apply_settings(
            cluster,
            f'[[location]]\npath = "/latest.iso"\nredirect = "/release-{number}/image.iso"\nredirect_status = 302\n',
        )

    def run_download(command):
        directory = cluster.directory / command[0]
        directory.mkdir(exist_ok=True)
        # axel retries without limit, so it is interrupted as by Ctrl-C.
        exit_code = run_program(
            "timeout",
            "--signal=INT",
            "--kill-after=5",
            "8",
            *command,
            f"https://localhost:{proxy.port}/latest.iso",
            cwd=directory,
            env={**os.environ, "HOME": str(cluster.directory)},
        ).returncode
        saved = (directory / "image.iso").read_bytes()
        releases = [
            number
            for number, content in contents.items()
            if any(
                saved[offset : offset + 64] == content[offset : offset + 64] for offset in range(0, len(content), 4096)
            )
        ]
        return exit_code, saved, releases

    set_redirect(1)
    for command in commands:
        # After the cut, the edge stays unreachable for the rest of the run.
        proxy.schedule_cuts(MIB, 1, lambda: proxy.schedule_cuts(0, 100_000))
        require_condition(run_download(command)[0] != 0, f"the first run of {command[0]} was not cut")
    proxy.schedule_cuts(0, 0)
    if IS_CONTROL:
        cluster.publish_files({"release-1/image.iso": contents[2]})
    else:
        set_redirect(2)
    for command in commands:
        exit_code, saved, releases = run_download(command)
        summary = f"{command[0]} exited {exit_code} with {len(saved)} bytes from releases {releases}"
        print(summary)
        if exit_code == 0 and saved != contents[2]:
            failures.append(summary)
    assert not failures, "; ".join(failures) or "every client had release 2 or failed"
