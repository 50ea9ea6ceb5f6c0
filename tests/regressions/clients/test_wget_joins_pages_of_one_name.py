"""P1, a side effect of W79's fix: `wget -N -c` joins two pages that have the same name and date.

Expected, as in release 0.3.0: it keeps the first page. --control leaves out the second.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program

PAGES = {"a/page.html": b"aaaa", "b/page.html": b"bbbbbbbb"}


@pytest.mark.bug("W81")
def test_wget_joins_pages_of_one_name(cluster):
    source_directory, output_directory = cluster.directory / "source", cluster.directory / "output"
    write_files(source_directory, PAGES)
    for name in PAGES:
        os.utime(source_directory / name, (1_600_000_000,) * 2)
    run_checked(cluster, "publish", source_directory)
    urls = [f"https://localhost:{cluster.edges[0]['port']}/{name}" for name in PAGES]
    command = ["wget", "-N", "-c", "--no-proxy", "--ca-certificate", cluster.ca_certificate, "-P", output_directory]
    result = run_program(*command, *urls[: 1 if IS_CONTROL else 2])
    saved = (output_directory / "page.html").read_bytes()
    assert saved in PAGES.values(), f"wget exited {result.returncode} with {saved}"
