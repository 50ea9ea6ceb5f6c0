"""PUB-11: `--delete-after` keeps omitted paths for its duration.

Trigger: `publish --delete-after 15s` whose upload takes 20 s (40 MB over a link of 2 MB/s). The same ratio as
`--delete-after 1h` on a day with 80 minutes of uploads.
Expected: the package that the previous index names is served for 15 s after the publish has replaced that index.
Got: it is 404 within a second of the confirmation. The expiry time is computed before the upload.
--control leaves the throttling out.
"""

import time

from harness import Cluster, create_content, log_line, report_result, write_files
from site_helpers import IS_CONTROL, ThrottledLinks, get_status, run_checked

DELETE_AFTER_SECONDS = 15
TOLERANCE_SECONDS = 3

with Cluster(origin_count=3) as cluster:
    source_directory = cluster.directory / "debian"
    write_files(source_directory, {"Packages": b"pool/a_1.deb\n", "pool/a_1.deb": b"version 1"})
    run_checked(cluster, "publish", source_directory, "--prefix", "/debian")

    (source_directory / "pool/a_1.deb").unlink()
    write_files(source_directory, {"Packages": b"pool/a_2.deb\n", "pool/a_2.deb": create_content(2, 40_000_000)})
    config = None if IS_CONTROL else ThrottledLinks(cluster, 2e6).config
    result = run_checked(
        cluster,
        "publish",
        source_directory,
        "--prefix",
        "/debian",
        "--delete-after",
        f"{DELETE_AFTER_SECONDS}s",
        config=config,
    )
    confirmation_time = time.monotonic()
    log_line(f"the publish took {result.duration} s")
    while (
        get_status(cluster, "/debian/pool/a_1.deb") != 404
        and time.monotonic() - confirmation_time < DELETE_AFTER_SECONDS
    ):
        time.sleep(0.05)
    served_seconds = time.monotonic() - confirmation_time
    report_result(
        served_seconds >= DELETE_AFTER_SECONDS - TOLERANCE_SECONDS,
        f"with --delete-after {DELETE_AFTER_SECONDS}s, the omitted package was served for {served_seconds:.1f} s after the confirmation",
    )
