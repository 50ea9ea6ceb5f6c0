"""HTTP-2, PUB-16: the date of a file goes back when a redirect moves on, so a mirror keeps an earlier release's file.

Trigger: three releases have equal modification times. `wget -r -N` has mirrored /latest/ at release 1, and runs again
after the redirect has moved to release 2. While it is busy with an earlier file, the redirect moves on to release 3
(`--revert`: back to release 1).
Expected: release 2's image, whose date stays. Got: 304, and exit 0 with release 1's image beside release 2's other file.
`--control` leaves out the second move.
"""

import os
import signal
import subprocess
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import apply_settings, run_checked
from regressions.support.http_client import get_response
from regressions.support.programs import run_program


@pytest.mark.bug("W43")
@pytest.mark.bug("W43", "--revert")
def test_former_target_loses_date(cluster):
    source_directory, mirror_directory = cluster.directory / "source", cluster.directory / "mirror"
    files = {f"release-{number}/image.iso": b"image %d" % number for number in (1, 2, 3)}
    write_files(source_directory, files | {"release-2/CHANGES": b"changes\n"})
    for name in files:
        os.utime(source_directory / name, (1_700_000_000,) * 2)
    run_checked(cluster, "publish", source_directory)
    mirror_directory.mkdir()

    def set_redirect(number):
        location = f'[[location]]\nprefix = "/latest"\nredirect = "/release-{number}"\nredirect_status = 302\n'
        apply_settings(cluster, location)

    def get_date():
        return get_response(cluster, "/release-2/image.iso")[1]["last-modified"]

    command = ["wget", "--no-hsts", f"--ca-certificate={cluster.ca_certificate}", "--wait=3", "--quiet"]
    command += ["-e", "robots=off", "-r", "-l1", "-nd", "-N", "-A", "iso,CHANGES"]
    command += ["--reject-regex", r":[0-9]+/$", f"https://localhost:{cluster.edges[0]['port']}/latest/"]
    set_redirect(1)
    require_condition(run_program(*command, cwd=mirror_directory).returncode == 0, "the first run failed")
    set_redirect(2)
    expected_date = get_date()
    cluster.children.append(process := subprocess.Popen(command, cwd=mirror_directory))
    while not (mirror_directory / "CHANGES").exists():
        require_condition(process.poll() is None, "the second run did not get CHANGES")
        time.sleep(0.02)
    process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        set_redirect(1 if "--revert" in ARGUMENTS else 3)
    process.send_signal(signal.SIGCONT)
    exit_code, saved, date = process.wait(60), (mirror_directory / "image.iso").read_bytes(), get_date()
    assert saved == b"image 2" and date == expected_date, (
        f"wget exited {exit_code} with {saved}; the date was {expected_date}, and is {date}"
    )
