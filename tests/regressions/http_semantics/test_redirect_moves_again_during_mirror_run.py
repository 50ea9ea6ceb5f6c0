"""HTTP-2, P1: `wget -r -c` joins two releases and exits 0 if the redirect moves again while it runs.

A target has the resume guard only while the redirect leads to it, but a client that has followed the redirect keeps
requesting that target's files for the rest of its run.
Trigger: a mirror of /latest/ is cut inside release 1's image. /latest moves to release 2, and the same command runs
again. While it is busy with an earlier file, /latest moves on to release 3 (`--revert`: back to release 1).
Expected: one release's image, or a failure. Got: exit 0 with the start of release 1 and the rest of release 2.
`--control` leaves out the second move.
"""

import subprocess
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W31")
def test_redirect_moves_again_during_mirror_run(cluster):
    contents = {number: create_content(number, 4 * MIB) for number in (1, 2, 3)}
    cluster.publish_files(
        {f"release-{number}/image.iso": content for number, content in contents.items()}
        | {"release-2/CHANGES": b"changes\n"}
    )
    proxy, directory = TruncatingProxy(cluster.edges[0]["port"]), cluster.directory / "mirror"
    directory.mkdir()

    def set_redirect(number):
        location = f'[[location]]\nprefix = "/latest"\nredirect = "/release-{number}"\nredirect_status = 302\n'
        apply_settings(cluster, location)

    # `--wait` stands for the time that the earlier files of a real mirror take.
    command = [
        "wget",
        "--no-hsts",
        f"--ca-certificate={cluster.ca_certificate}",
        "--tries=1",
        "--wait=3",
        "--quiet",
    ]
    command += ["-e", "robots=off", "-r", "-l1", "-nd", "-c", "-A", "iso,CHANGES"]
    command += ["--reject-regex", r":[0-9]+/$", f"https://localhost:{proxy.port}/latest/"]
    set_redirect(1)
    proxy.schedule_cuts(MIB)
    require_condition(run_program(*command, cwd=directory).returncode == 4, "the first run was not cut")
    set_redirect(2)
    cluster.children.append(process := subprocess.Popen(command, cwd=directory))
    while not (directory / "CHANGES").exists():
        require_condition(process.poll() is None, "the second run did not get CHANGES")
        time.sleep(0.02)
    if not IS_CONTROL:
        set_redirect(1 if "--revert" in ARGUMENTS else 3)
    require_condition(process.poll() is None, "the second run ended before the second move")
    exit_code, saved = process.wait(60), (directory / "image.iso").read_bytes()
    releases = [number for number, content in contents.items() if saved[:64] in content or saved[-64:] in content]
    assert exit_code != 0 or saved in contents.values(), (
        f"wget exited {exit_code} with {len(saved)} bytes from releases {releases}"
    )
