"""HTTP-2, HTTP-12: after a redirect moves, `wget -N --trust-server-names` and `wget -N --content-disposition` exit 0 and keep the old file.

Trigger: /latest redirects to /release-1, wget downloads /latest/image.iso, the redirect moves to /release-2, wget runs again. No fault.
Expected: image.iso holds release 2. Got: exit 0, image.iso still holds release 1, and release 2 is in a new file
`image.iso?redirect-changed=TIME`. Every further move adds another such file.

`--control` publishes release 2 at the first target and leaves the redirect alone.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program

OPTIONS = ("--trust-server-names", "--content-disposition")


@pytest.mark.bug("W5")
def test_wget_keeps_old_file_after_moved_redirect(cluster):
    failures = []

    def run_wget(option):
        directory = cluster.directory / option.strip("-")
        directory.mkdir(exist_ok=True)
        url = f"https://localhost:{cluster.edges[0]['port']}/latest/image.iso"
        result = run_program(
            "wget", "--no-hsts", f"--ca-certificate={cluster.ca_certificate}", "-N", option, url, cwd=directory
        )
        return result.returncode, {path.name: path.read_text() for path in sorted(directory.iterdir())}

    def set_redirect(target):
        apply_settings(cluster, f'[[location]]\nprefix = "/latest"\nredirect = "{target}"\nredirect_status = 302\n')

    cluster.publish_files({"release-1/image.iso": b"release 1"})
    set_redirect("/release-1")
    for option in OPTIONS:
        require_condition(run_wget(option) == (0, {"image.iso": "release 1"}), "the first download failed")
    time.sleep(2)
    cluster.publish_files({f"release-{1 if IS_CONTROL else 2}/image.iso": b"release 2"})
    if not IS_CONTROL:
        set_redirect("/release-2")
    for option in OPTIONS:
        exit_code, files = run_wget(option)
        print(f"wget -N {option}: exit {exit_code}, files {files}")
        if exit_code == 0 and files.get("image.iso") != "release 2":
            failures.append(option)
    assert not failures, (
        f"wget -N exited 0 and kept release 1 in image.iso with {failures}"
        if failures
        else "image.iso holds release 2, or wget failed"
    )
