"""ADM-1, P5: descriptors leave an origin outside its uplink cap.

One client requests 512 ranges on each connection, and closes it after a second. The origin copies all part headers of each
response to every other origin. It neither charges that to the cap nor refuses a request for it, and sends many times its cap.
"""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import fetch_when_available
from regressions.support.multipart_clients import MANY_RANGES, SINGLE_RANGE, request_ranges

CAP_MEGABITS = 20
CLIENT_COUNT = 150
DURATION = 10


def read_sent_bytes(cluster):
    """Returns the bytes that each TCP socket of an origin has sent, by the origin's name and the socket's addresses."""
    names = {pid: origin["name"] for origin in cluster.origins for pid in cluster.list_pids(origin)}
    output = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    matches = re.findall(r"(\S+ +\S+) +users:\S+?pid=(\d+).*? bytes_acked:(\d+)", output)
    return {(names[int(pid)], *key.split()): int(count) for key, pid, count in matches if int(pid) in names}


@pytest.mark.bug("X615")
def test_descriptors_exceed_uplink_cap():
    settings = ("concentrate_load=true", f"admission.uplink_megabits_per_second={CAP_MEGABITS}")
    with Cluster(origin_count=5, origin_settings=settings) as cluster:
        content = create_content("file", 10 * MIB)
        cluster.publish_files({"file": content})
        require_condition(fetch_when_available(cluster, "/file")[2] == content, "the edge caches the file")
        earlier_counts, start_time = read_sent_bytes(cluster), time.monotonic()

        def run_client(index):
            response_count = 0
            time.sleep(index / CLIENT_COUNT)
            while time.monotonic() < start_time + DURATION:
                stream = request_ranges(cluster, "/file", SINGLE_RANGE if IS_CONTROL else MANY_RANGES, "127.0.9.1")
                time.sleep(1)
                if stream:
                    response_count += 1
                    stream.close()
            return response_count

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            response_count = sum(pool.map(run_client, range(CLIENT_COUNT)))
        counts, duration = read_sent_bytes(cluster), time.monotonic() - start_time
        megabits = {origin["name"]: 0 for origin in cluster.origins}
        for key, count in counts.items():
            megabits[key[0]] += round((count - earlier_counts.get(key, 0)) * 8e-6 / duration, 1)
        print(f"{response_count} responses in {duration:.1f} s; mean Mbit/s by origin: {megabits}")
        require_condition(response_count > 0, "a response has started")
        assert max(megabits.values()) <= 1.25 * CAP_MEGABITS, f"the cap is {CAP_MEGABITS} Mbit/s: {megabits}"
