"""A mirror of 5 million paths, a tenth of them symlinks, stays within every limit of a `publisher` credential.

It is imported, published unchanged, moved to other paths, rolled back and removed. The test needs about 25 GB of
memory, so it is marked `manual`.
"""

import os

import pytest

from regressions.support.case import log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import enroll_publisher
from regressions.support.http_client import fetch_when_available

DIRECTORY_COUNT, PATHS_PER_DIRECTORY = 50_000, 100


@pytest.mark.manual
def test_five_million_paths():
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
                pytest.fail(f"`{arguments[0]}` exited with {result.returncode}")
            for name in ("pool", "archive"):
                status, _, body = fetch_when_available(cluster, f"/mirror/{name}/7/package-7/package_99_amd64.deb")
                if not (body == b"7" if name == served_directory else status == 404):
                    pytest.fail(f"after `{arguments[0]}`, /mirror/{name} gives {status}")

        publish = ("publish", source, "--prefix=/mirror", "--delete", "--max-delete=6000000")
        run_step("pool", *publish)
        run_step("pool", *publish)
        (source / "pool").rename(source / "archive")
        run_step("archive", *publish)
        run_step("pool", "rollback", "2", "--prefix=/mirror")
        run_step(None, "remove", "/mirror")
    print("every command succeeded")
