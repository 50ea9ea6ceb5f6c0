"""P3 (W62): after a confirmed publish, `curl -z FILE --etag-compare` exits 0 with the old listing on every run.

Trigger: the publish commits in the second in which curl downloaded the listing.
Expected: the new listing, since the entity tags differ. Got: a 200 whose `Last-Modified` equals `If-Modified-Since`.
curl discards it and saves its tag. --control publishes a second later.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.programs import run_program


def download_listing(cluster, name):
    command = ["curl", "--noproxy", "*", "-fs", "--cacert", cluster.ca_certificate, "-z", name, "-o", name]
    command += ["--etag-compare", f"{name}.etag", "--etag-save", f"{name}.etag"]
    result = run_program(*command, f"https://localhost:{cluster.edges[0]['port']}/{name}/", cwd=cluster.directory)
    require_condition(result.returncode == 0, f"curl exited with {result.returncode}")
    print((cluster.directory / f"{name}.etag").read_text().strip())
    return (cluster.directory / name).read_text()


@pytest.mark.bug("W64")
def test_tagged_listing_of_same_second(cluster):
    for attempt in range(10):
        name = f"releases-{attempt}"
        cluster.publish_files({"first.iso": b"1"}, "--prefix", f"/{name}")
        time.sleep(3.02 - time.time() % 1)
        download_listing(cluster, name)
        time.sleep(IS_CONTROL)
        cluster.publish_files({"first.iso": b"1", "second.iso": b"2"}, "--prefix", f"/{name}")
        if IS_CONTROL or int(time.time()) == int((cluster.directory / name).stat().st_mtime):
            break
    else:
        require_condition(False, "no publish ended in the second of the download")
    for _ in range(3):
        time.sleep(1)
        has_new_file = "second.iso" in download_listing(cluster, name)
    assert has_new_file, f"curl exited 0 three times; its listing has the new file: {has_new_file}"
