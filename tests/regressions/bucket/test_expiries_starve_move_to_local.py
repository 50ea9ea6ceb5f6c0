"""BKT-2: `store move local` ends while the site accepts publishes.

Each pass of the move asks the origins about every blob that was retained at its start, 64 MiB at a time, and the oldest
generations last. If one of those expires meanwhile, and has left the disks and the bucket's records, the pass fails and
the next starts from the beginning. So the move never ends where a pass outlasts `publishing.audit_interval` and files
keep expiring, although every origin has all content. The case shortens that interval instead of storing terabytes.
`--control` keeps the replaced files, with the same publishes.
"""

import contextlib
import threading
from pathlib import Path

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, MIB, create_content, start_command
from regressions.support.distant_link import assign_regions, start_distant_link
from regressions.support.waiting import measure_wait_time, wait_until

# Two images exceed one batch of the move.
IMAGE_COUNT, IMAGE_SIZE = 40, 33 * MIB
PACKAGE_COUNT = 400
ROUND_TRIP = 0.3
TIMEOUT = 60
SETTINGS = (
    "publishing.audit_interval=200ms",
    "publishing.retained_generations=2",
    f"publishing.minimum_retention={'48h' if IS_CONTROL else '0s'}",
    "store.cache_size=64MiB",
)


def create_packages(indexes, version):
    return {f"packages/{index}": create_content((index, version), 300 * KIB) for index in indexes}


def replace_packages(cluster, stop_event):
    for index in range(PACKAGE_COUNT):
        if stop_event.wait(0.5):
            return
        cluster.start_publish(create_packages([index], 2)).communicate()


@pytest.mark.manual
@pytest.mark.bug("H1340")
def test_expiries_starve_move_to_local():
    start_distant_link(ROUND_TRIP)
    with S3Server() as server, DeployedBucketCluster(server, 2, origin_settings=SETTINGS) as cluster:
        image = create_content("image", IMAGE_SIZE)
        for index in range(IMAGE_COUNT):
            cluster.publish_files({f"images/{index}": bytes([index]) + image})
        cluster.publish_files(create_packages(range(PACKAGE_COUNT), 1))
        stop_event = threading.Event()
        publisher = threading.Thread(target=replace_packages, args=(cluster, stop_event), daemon=True)
        publisher.start()
        move = start_command(cluster, "store move local")

        def wait_for_images(count):
            def has_images(origin):
                with contextlib.suppress(FileNotFoundError):
                    paths = cluster.list_files(origin, "blobs")
                    return sum(path.stat().st_size > IMAGE_SIZE for path in paths) >= count
                return False

            is_copied = wait_until(lambda: all(map(has_images, cluster.origins)), 2 * TIMEOUT, 0.1)
            require_condition(is_copied, f"the origins have not copied {count} images")

        # The emulated link is too slow for all of the content.
        wait_for_images(IMAGE_COUNT - 6)
        assign_regions(cluster, {"europe": cluster.origins[:1], "asia": cluster.origins[1:]})
        cluster.restart_origins()
        require_condition(move.poll() is None, "the move has ended before the restart")
        wait_for_images(IMAGE_COUNT)
        log_line("both origins have every image")
        duration = measure_wait_time(lambda: move.poll() is not None, TIMEOUT)
        status = cluster.run_command("store status").output
        stop_event.set()
        publisher.join()
        final_duration = measure_wait_time(lambda: move.poll() is not None, TIMEOUT)
        log_line(f"the move took {duration} s beside publishes, and then {final_duration} s")
        failure_count = sum(Path(origin["log"]).read_text().count("cannot fetch") for origin in cluster.origins)
        log_line(f"{failure_count} log lines name a blob that cannot be fetched")
        require_condition(move.poll() == 0, "the move does not end without publishes either")
        assert duration is not None, f"the move has not ended {TIMEOUT} s after the last copy: {status}"
