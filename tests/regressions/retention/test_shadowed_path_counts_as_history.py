"""A path that a root or a redirect has always hidden counts as earlier content of that URL (PUB-16, HTTP-1, HTTP-2).

Trigger: the settings come first, and the first publish then has a file at the hidden path too. No URL ever changes.
With `--control`, the tree lacks the hidden files.

    root        deb.example/README, which is /debian/README, loses its modification time and refuses a resumption
    redirect    a redirect to another server answers `If-Modified-Since` with 412; release 0.3.0 answers 301
"""

import asyncio
import os

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.http_client import Connection

MODIFICATION_TIME, MODIFICATION_DATE = 1_577_836_800, "Wed, 01 Jan 2020 00:00:00 GMT"
SETTINGS = b'roots."deb.example" = "/debian"\n[[location]]\nprefix = "/iso"\nredirect = "https://other.example/iso"\n'


@pytest.mark.bug("B72", "root")
@pytest.mark.bug("B72", "redirect")
def test_shadowed_path_counts_as_history():
    async def get_response(path, headers, host):
        connection = await Connection.open(cluster, cluster.edges[0])
        return await connection.get_response(path, headers, host=host)

    with Cluster() as cluster:
        files = {"debian/README": b"the archive's README"}
        if not IS_CONTROL:
            files |= {"README": b"the site's README", "iso/a.iso": b"an image"}
        source = cluster.directory / "source"
        write_files(source, files)
        for name in files:
            os.utime(source / name, (MODIFICATION_TIME, MODIFICATION_TIME))
        write_files(cluster.directory, {"settings.toml": SETTINGS})
        for command in (("settings", cluster.directory / "settings.toml"), ("publish", source)):
            result = cluster.run_command(*command)
            require_condition(result.returncode == 0, result.output)
        if "redirect" in ARGUMENTS:
            condition = f"If-Modified-Since: {MODIFICATION_DATE}\r\n"
            status, _, _ = asyncio.run(get_response("/iso/a.iso", condition, "localhost"))
            assert status == 301, f"a URL that has only ever redirected answers {status}"
            return
        status, _, _ = asyncio.run(get_response("/README", "Range: bytes=4-\r\n", "deb.example"))
        date = asyncio.run(get_response("/README", "", "deb.example"))[1]["last-modified"]
        assert (status, date) == (206, MODIFICATION_DATE), f"first content has the date {date}, a range {status}"
