"""PUB-16: a path's first content gets its mtime unless that is in the future. PUB-21: `export` writes each file's date.

Trigger: a new file with mtime 0, as OSTree objects and reproducible builds have. `--control` uses mtime 1.
Expected: `Last-Modified` and the exported file have that time, as with nginx.
Got: the time of the publish.
"""

import os
from email.utils import formatdate

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.programs import run_text_program


@pytest.mark.bug("B15")
def test_zero_modification_time_is_replaced():
    modification_time = int(IS_CONTROL)
    with Cluster() as cluster:
        write_files(cluster.directory / "tree", {"object": b"content"})
        os.utime(cluster.directory / "tree/object", (modification_time,) * 2)
        for command, name in (("publish", "tree"), ("export", "export")):
            require_condition(
                cluster.run_command(command, cluster.directory / name).returncode == 0, f"{command} failed"
            )
        date = run_text_program(
            "curl",
            "--silent",
            "--noproxy",
            "*",
            "--cacert",
            cluster.ca_certificate,
            "--output",
            "/dev/null",
            "--write-out",
            "%header{last-modified}",
            f"https://localhost:{cluster.edges[0]['port']}/object",
            check=True,
        ).stdout
        exported_time = int((cluster.directory / "export/object").stat().st_mtime)
    assert date == formatdate(modification_time, usegmt=True) and exported_time == modification_time, (
        f"mtime {modification_time} gives Last-Modified {date!r} and exported mtime {exported_time}"
    )
