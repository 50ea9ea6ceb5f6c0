"""DIG-2, DIG-3: with standard output redirected to a file, `splitkey get --output /dev/stdout` exits 0 and writes nothing to it.

Trigger: `{ splitkey get URL --output /dev/stdout; echo later; } > file`. `get` resolves /dev/stdout to the file's name and renames
a temporary file over it, so the open descriptor refers to a deleted, empty file.
Expected: the content and then "later", as with curl. Got: a caller that reads its descriptor finds no content, and "later" is lost.

`--control` uses `--output -`.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY


@pytest.mark.bug("W14")
def test_get_replaces_redirected_standard_output(cluster):
    edge, path = cluster.edges[0], cluster.directory / "output"
    with open(path, "w+b", buffering=0) as file:
        exit_code = subprocess.run(
            [
                BINARY,
                "get",
                f"https://localhost:{edge['port']}/hello.txt",
                "--output",
                "-" if IS_CONTROL else "/dev/stdout",
                "--cacert",
                cluster.ca_certificate,
                "--edge",
                edge["https_address"],
            ],
            stdout=file,
            timeout=60,
            check=False,
        ).returncode
        file.write(b"later\n")
        file.seek(0)
        by_descriptor, by_name = file.read(), path.read_bytes()
    assert by_descriptor == by_name == b"hello\nlater\n" or (exit_code != 0 and not IS_CONTROL), (
        f"get exited {exit_code}; the descriptor has {by_descriptor}, and the path has {by_name}"
    )
