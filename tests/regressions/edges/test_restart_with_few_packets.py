"""H300: after a restart of all origins, the edges' handshakes delay the quorum if the origins' machines handle few packets.

Trigger: 12 origins, four on each machine, and 60 edges. A machine handles 3,000 packets a second, of which the idle
fleet needs 1,100. All origins are killed, and start again after 10 s.
Expected: every edge serves within 15 s. The packets of an unlimited restart would take 7 s.
Got: 76 s. --control sets no limit on packets.
"""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.programs import run_curl
from regressions.support.waiting import measure_wait_time

ORIGIN_COUNT, ORIGINS_PER_MACHINE, EDGE_COUNT = 12, 4, 60
PACKETS_PER_SECOND, MAX_SECONDS = 3000, 15


def limit_packets(origins):
    """Gives each machine one queue for the packets to and from its link ports. `mpu` charges each as a full one."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, origin in enumerate(origins):
        class_id, port = f"1:{index // ORIGINS_PER_MACHINE + 1}", origin["link_address"].rsplit(":", 1)[1]
        if index % ORIGINS_PER_MACHINE == 0:
            commands += [
                f"class add dev lo parent 1: classid {class_id} htb rate {PACKETS_PER_SECOND * 1500}bps mpu 1500 quantum 1500",
                f"qdisc add dev lo parent {class_id} pfifo limit {PACKETS_PER_SECOND // 10}",
            ]
        for field in ("sport", "dport"):
            commands.append(
                f"filter add dev lo parent 1: prio 1 protocol ip u32 match ip {field} {port} 0xffff flowid {class_id}"
            )
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def count_packets():
    """Returns the sent and the dropped packets of each machine."""
    return re.findall(
        r"(\d+) pkt \(dropped (\d+)", subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
    )


def measure_time_until_serving(cluster, timeout):
    start_time = time.monotonic()

    def wait_for_edge(edge):
        measure_wait_time(lambda: run_curl(cluster, edge) == (0, "200"), timeout, interval=1)
        return time.monotonic() - start_time

    with ThreadPoolExecutor(len(cluster.edges)) as executor:
        return max(executor.map(wait_for_edge, cluster.edges))


@pytest.mark.manual
@pytest.mark.bug("H300", xfail=True, strict=False)
def test_restart_with_few_packets():
    with Cluster(
        ORIGIN_COUNT,
        EDGE_COUNT,
        origin_settings=["workers=1", "concentrate_load=true"],
        edge_settings=["relay.workers=1"],
    ) as cluster:
        time.sleep(20)
        if not IS_CONTROL:
            limit_packets(cluster.origins)
        time.sleep(10)
        log_line("idle for 10 s, packets accepted and dropped:", count_packets())
        require_condition(measure_time_until_serving(cluster, 30) < MAX_SECONDS, "the running fleet does not serve")
        for origin in cluster.origins:
            cluster.kill_node(origin)
        time.sleep(10)
        log_line("before the start:", count_packets())
        for origin in cluster.origins:
            cluster.start_node(origin)
        seconds = measure_time_until_serving(cluster, 90)
        log_line(f"after {seconds:.0f} s:", count_packets())
    assert seconds < MAX_SECONDS, f"all edges served after {seconds:.0f} s"
