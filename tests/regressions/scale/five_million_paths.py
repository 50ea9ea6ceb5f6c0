"""A mirror of 5 million paths, a tenth of them symlinks, stays within every limit of a `publisher` credential.

It is imported, published unchanged, moved to other paths, rolled back and removed. The script needs about 25 GB of
memory, so it is in no case file.
"""

import os

from harness import Cluster, log_line, report_result
from procedures import fetch_when_available
from site_helpers import enroll_publisher

DIRECTORY_COUNT, PATHS_PER_DIRECTORY = 50_000, 100

with Cluster(origin_count=3) as cluster:
    source, config = cluster.directory / "mirror", enroll_publisher(cluster, "mirror", "/mirror")
    for directory_index in range(DIRECTORY_COUNT):
        directory = source / f"pool/{directory_index % 100}/package-{directory_index}"
        directory.mkdir(parents=True)
        (directory / "package_0_amd64.deb").write_text(str(directory_index))
        for index in range(1, PATHS_PER_DIRECTORY):
            path = f"{directory}/package_{index}_amd64.deb"
            if index % 10 == 9:
                os.symlink(f"package_{index - 1}_amd64.deb", path)
            else:
                os.link(f"{directory}/package_0_amd64.deb", path)

    def run_step(served_directory, *arguments):
        """Runs a command, after which a symlink is served below `served_directory` alone."""
        result = cluster.run_command(*arguments, config=config, timeout=900)
        log_line(arguments[0], result.duration, "s:", result.output[-300:])
        if result.returncode != 0:
            report_result(False, f"`{arguments[0]}` exited with {result.returncode}")
        for name in ("pool", "archive"):
            status, _, body = fetch_when_available(cluster, f"/mirror/{name}/7/package-7/package_99_amd64.deb")
            if not (body == b"7" if name == served_directory else status == 404):
                report_result(False, f"after `{arguments[0]}`, /mirror/{name} gives {status}")

    publish = ("publish", source, "--prefix=/mirror", "--delete", "--max-delete=6000000")
    run_step("pool", *publish)
    run_step("pool", *publish)
    (source / "pool").rename(source / "archive")
    run_step("archive", *publish)
    run_step("pool", "rollback", "2", "--prefix=/mirror")
    run_step(None, "remove", "/mirror")
report_result(True, "every command succeeded")
