"""PUB-9: `--exclude` neither publishes nor deletes matches.

Trigger: /centos is published with `--delete-after 3days --exclude isos/`, because another publisher keeps the archive
/centos/9/isos. Upstream renames the directory 9 to 9.1 and leaves the symlink 9 -> 9.1.
Expected: the excluded files stay, or the publish is refused (rsync: "cannot delete non-empty directory", exit 23).
Got: exit 0 without a warning, and the whole excluded archive is withdrawn at once.
--control leaves the symlink out, so that the directory is only omitted.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import enroll_publisher, run_checked, run_logged
from regressions.support.http_client import get_response_status


@pytest.mark.bug("L13")
def test_replaced_directory_deletes_excluded_paths():
    with Cluster(origin_count=3) as cluster:
        tree_directory, image_directory = cluster.directory / "centos", cluster.directory / "images"
        images = {f"disc{index}.iso": b"image %d" % index for index in range(30)}
        write_files(tree_directory, {f"9/os/{index}.rpm": b"package %d" % index for index in range(100)})
        write_files(image_directory, images)
        arguments = (tree_directory, "--prefix", "/centos", "--delete-after", "3days", "--exclude", "isos/")
        run_checked(cluster, "publish", *arguments)
        run_checked(
            cluster,
            "publish",
            image_directory,
            "--prefix",
            "/centos/9/isos",
            config=enroll_publisher(cluster, "images", "/centos/9/isos"),
        )

        (tree_directory / "9").rename(tree_directory / "9.1")
        if not IS_CONTROL:
            (tree_directory / "9").symlink_to("9.1")
        result = run_logged(cluster, "publish", *arguments)
        missing_count = sum(get_response_status(cluster, f"/centos/9/isos/{name}") != 200 for name in images)
        assert missing_count == 0, (
            f"publish --exclude isos/ exited {result.returncode} and withdrew {missing_count} of {len(images)} excluded files"
        )
