"""ADM-1: a restart that sets the first uplink cap leaves the replaced process's responses without one.

--control starts with the default cap, so the replaced process adopts the lower one.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, DeployedCluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import start_passthrough_download

CAP_MEGABITS, MEASURED_SECONDS = 20, 10


@pytest.mark.bug("H66", xfail=True)
def test_new_cap_misses_replaced_process():
    content = create_content(1, MIB) * 200
    with DeployedCluster(origin_settings=["admission.uplink_megabits_per_second=0"] * (not IS_CONTROL)) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({"image": content})
        download = start_passthrough_download(cluster, "/image", content)
        cluster.edit_config(origin, r"uplink_megabits_per_second = \d+", f"uplink_megabits_per_second = {CAP_MEGABITS}")
        run_checked(cluster, "restart", config=origin["config"])
        time.sleep(2)
        require_condition(download.outcome is None, f"the download has ended: {download.outcome}")
        download.bytes_per_second = 0
        download.thread.join(MEASURED_SECONDS)
        megabits_per_second = download.offset * 8 / 1e6 / MEASURED_SECONDS
    assert megabits_per_second < 2 * CAP_MEGABITS
