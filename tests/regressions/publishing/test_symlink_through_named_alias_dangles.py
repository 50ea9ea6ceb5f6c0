"""PUB-7: a symlink to a published directory is kept.

Trigger: the source and the directory of `--symlink-to` are named through symlinks beside the source, and symlinks in the source
use those names.
Expected: both lead to their files, as in 0.3.0. Got: 404, because the names were taken for paths of the site.
--control uses the directories' own names.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


@pytest.mark.bug("W9")
def test_symlink_through_named_alias_dangles(cluster):
    mirror, images = cluster.directory / "mirror", cluster.directory / "disk/images"
    write_files(mirror / "debian", {"index": b"index"})
    write_files(images, {"a.iso": b"image"})
    (mirror / "current").symlink_to("debian")
    (mirror / "media").symlink_to(images)
    source, other = (mirror / "debian", images) if IS_CONTROL else (mirror / "current", mirror / "media")
    (source / "own").symlink_to(source / "index")
    (source / "other").symlink_to(other / "a.iso" if IS_CONTROL else "../media/a.iso")
    run_checked(cluster, "publish", other, "--prefix", "/cdimage")
    run_checked(cluster, "publish", source, "--prefix", "/debian", "--symlink-to", f"{other}=/cdimage")
    bodies = [get_response(cluster, f"/debian/{name}")[2][:40] for name in ("own", "other")]
    assert bodies == [b"index", b"image"], f"the symlinks give {bodies}"
