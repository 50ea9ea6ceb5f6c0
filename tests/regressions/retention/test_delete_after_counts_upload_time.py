"""PUB-11: `--delete-after` keeps omitted paths for its duration.

Trigger: `publish --delete-after 15s` whose upload takes 20 s (40 MB over a link of 2 MB/s). The same ratio as
`--delete-after 1h` on a day with 80 minutes of uploads.
Expected: the package that the previous index names is served for 15 s after the publish has replaced that index.
Got: it is 404 within a second of the confirmation. The expiry time is computed before the upload.
With --staging, nothing is uploaded, and the list of the omitted paths takes 8 s to send.
--control leaves the throttling out.
"""

import shutil
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import Cluster, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response_status
from regressions.support.tcp_proxies import ThrottledLinks

DELETE_AFTER_SECONDS = 15
TOLERANCE_SECONDS = 3
IS_STAGING_SLOW = "--staging" in ARGUMENTS


@pytest.mark.bug("L15")
@pytest.mark.bug("L15", "--staging")
def test_delete_after_counts_upload_time():
    with Cluster(origin_count=3) as cluster:
        source_directory = cluster.directory / "debian"
        write_files(source_directory, {"Packages": b"pool/a_1.deb\n", "pool/a_1.deb": b"version 1"})
        if IS_STAGING_SLOW:
            write_files(source_directory, {f"old/{'d' * 250}/{'e' * 250}/{index:0250}": b"" for index in range(10_000)})
        run_checked(cluster, "publish", source_directory, "--prefix", "/debian")

        (source_directory / "pool/a_1.deb").unlink()
        shutil.rmtree(source_directory / "old", ignore_errors=True)
        content = create_content(2, 1 if IS_STAGING_SLOW else 40_000_000)
        write_files(source_directory, {"Packages": b"pool/a_2.deb\n", "pool/a_2.deb": content})
        config = None if IS_CONTROL else ThrottledLinks(cluster, 1e6 if IS_STAGING_SLOW else 2e6).config
        result = run_checked(
            cluster,
            "publish",
            source_directory,
            "--prefix",
            "/debian",
            "--delete-after",
            f"{DELETE_AFTER_SECONDS}s",
            *(["--max-delete", "20000"] if IS_STAGING_SLOW else []),
            config=config,
        )
        confirmation_time = time.monotonic()
        log_line(f"the publish took {result.duration} s")
        while (
            get_response_status(cluster, "/debian/pool/a_1.deb") != 404
            and time.monotonic() - confirmation_time < DELETE_AFTER_SECONDS
        ):
            time.sleep(0.05)
        served_seconds = time.monotonic() - confirmation_time
        assert served_seconds >= DELETE_AFTER_SECONDS - TOLERANCE_SECONDS, (
            f"with --delete-after {DELETE_AFTER_SECONDS}s, the omitted package was served for {served_seconds:.1f} s after the confirmation"
        )
