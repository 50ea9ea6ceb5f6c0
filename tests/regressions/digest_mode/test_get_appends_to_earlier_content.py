"""DIG-2, DIG-3: `get --output /proc/PID/fd/N` exits with 0 and leaves two versions joined in the file.

Trigger: a program downloads to its open temporary file by that path. The file is replaced at the site, and it downloads again.
Expected, as with release 0.3.0 and `curl --output`: the file has the new version.
Got: the old version followed by the new one. With --inherited, the path is /dev/fd/N of a file opened without truncation, and
the new version is followed by the old one's tail.
--control names the file by its own path.
"""

import os

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import BINARY, MIB, create_content
from regressions.support.programs import run_program


@pytest.mark.bug("W44")
@pytest.mark.bug("W44", "--inherited")
def test_get_appends_to_earlier_content(cluster):
    path, exit_codes = cluster.directory / "output", []
    path.touch()
    for content in (create_content(1, 2 * MIB), create_content(2, MIB)):
        cluster.publish_files({"image": content})
        with open(path, "r+b") as file:
            directory = "/dev/fd" if "--inherited" in ARGUMENTS else f"/proc/{os.getpid()}/fd"
            command = [BINARY, "get", "--cacert", cluster.ca_certificate]
            command += [f"https://localhost:{cluster.edges[0]['port']}/image"]
            command += ["--output", path if IS_CONTROL else f"{directory}/{file.fileno()}"]
            exit_codes.append(run_program(*command, pass_fds=[file.fileno()]).returncode)
    saved = path.read_bytes()
    assert exit_codes[-1] != 0 or saved == content, (
        f"exit codes {exit_codes}; the file has {len(saved)} bytes, and the new version {len(content)}"
    )
