"""P1 (W81): `wget -N -c` joins two files of one name and date that were published right after their modification.

Expected: it keeps the first file whole, and fails at the second, whose request is also that of a cut copy (W24).
--control makes the files a day old.
--shorter (B89) makes them a day old and requests the longer first. wget must then exit with 0.
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program

PAGES = {"a/page.html": b"aaaa", "b/page.html": b"bbbbbbbb"}


@pytest.mark.bug("B89", "--shorter")
@pytest.mark.bug("W82")
def test_wget_joins_recent_files_of_one_name():
    is_second_shorter = "--shorter" in ARGUMENTS and not IS_CONTROL
    with Cluster() as cluster:
        source_directory, output_directory = cluster.directory / "source", cluster.directory / "output"
        write_files(source_directory, PAGES)
        modification_time = int(time.time()) - (86400 if IS_CONTROL or is_second_shorter else 10)
        for name in PAGES:
            os.utime(source_directory / name, (modification_time,) * 2)
        run_checked(cluster, "publish", source_directory)
        urls = [
            f"https://localhost:{cluster.edges[0]['port']}/{name}" for name in sorted(PAGES, reverse=is_second_shorter)
        ]
        command = ["wget", "-N", "-c", "--tries=2", "--no-proxy", "--ca-certificate", cluster.ca_certificate]
        result = run_program(*command, "-P", output_directory, *urls)
        saved = (output_directory / "page.html").read_bytes()
    expected_code = 0 if IS_CONTROL or is_second_shorter else 8
    first_page = PAGES["b/page.html" if is_second_shorter else "a/page.html"]
    assert (result.returncode, saved) == (expected_code, first_page), result.output
    assert ("ERROR 412" in result.output) == (expected_code == 8), result.output
