"""Downloads at an origin that lacks CPU time do not regain their tag reserve, although another origin is nearly idle.

Trigger: one of two origins tags 120 downloads of 1 MB/s, with a `tagging.outage_reserve` of 20 s. It is then stopped for 15 ms
at a time, too briefly to be found slow. Both origins are cut off for 18 s, the other one for 3 s more, so that the downloads
return to the throttled one. 13 s after its return, both are cut off for 18 s again.
Expected: no download stalls in the second outage, since the other origin can refill all reserves in about 4 s.
Got: the throttled origin reports a third of a core, so the edge moves under a third of the downloads, and most others stall.
`--control` does not throttle the origin. Needs `nft`. The throttle's effect depends on the machine's speed and load.
"""

import json
import shutil
import subprocess
import sys
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import BINARY, Cluster, start_wrapped_node

CLIENT_COUNT, MAX_STALL_SECONDS, EDGE_GROUP_ID = 120, 2, 60_000
RESERVE_SECONDS, OUTAGE_SECONDS, RETURN_DELAY_SECONDS, REFILL_SECONDS = 20, 18, 3, 10
CORPUS_ARGUMENTS = ["--packages", "1", "--indexes", "1", "--images", "1", "--image-size", "130MiB"]
THROTTLE_SCRIPT = """
import os, signal, sys, time
while True:
    for number, seconds in ((signal.SIGSTOP, 0.015), (signal.SIGCONT, 0.00002)):
        os.kill(int(sys.argv[1]), number)
        time.sleep(seconds)
"""


def log_metrics(cluster, phase, seconds):
    end_time = time.monotonic() + seconds
    while (remaining_seconds := end_time - time.monotonic()) > 0:
        time.sleep(min(4, remaining_seconds))
        origins = [
            f"{cluster.sum_metrics(origin, 'origin_demand_bytes') / 1e6:.0f} MB/s committed, "
            f"{cluster.sum_metrics(origin, 'origin_demand_cores'):.2f} cores, "
            f"{cluster.sum_metrics(origin, 'origin_tagged_bytes') / 1e6:.0f} MB tagged"
            for origin in cluster.origins
        ]
        log_line(f"{phase}: {origins} {cluster.get_metrics(cluster.edges[0], 'failover_attempts')}")


def mark_edge_connections(cluster):
    """Restarts the edge under EDGE_GROUP_ID and sets `ct mark 1` on its connections, so that outages spare consensus."""
    chain = f"chain output {{ type filter hook output priority 0; meta skgid {EDGE_GROUP_ID} ct mark set 1; }}"
    subprocess.run(["nft", f"table ip edge {{ {chain}; }}"], check=True)
    [edge] = cluster.edges
    cluster.kill_node(edge)
    start_wrapped_node(cluster, edge, ["setpriv", f"--regid={EDGE_GROUP_ID}", "--clear-groups"])
    cluster.wait_until_ready(edge)


def block_links(origins):
    for origin in origins:
        port = origin["link_address"].rsplit(":", 1)[1]
        rules = f"ct mark 1 tcp dport {port} drop; ct mark 1 tcp sport {port} drop;"
        chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
        subprocess.run(["nft", f"table ip outage_{port} {{ {chain}; }}"], check=True)


def unblock_links(origins):
    for origin in origins:
        subprocess.run(["nft", f"delete table ip outage_{origin['link_address'].rsplit(':', 1)[1]}"], check=True)


@pytest.mark.manual
@pytest.mark.bug("H461", xfail=True, strict=False)
def test_starved_origin_leaves_reserves_short():
    load_binary = BINARY.with_name("splitkey-load")
    origin_settings = ["workers=1", "concentrate_load=true", f"tagging.outage_reserve={RESERVE_SECONDS}s"]
    edge_settings = ["cache.memory_size=256MiB", "relay.workers=1"]
    with Cluster(origin_count=2, origin_settings=origin_settings, edge_settings=edge_settings) as cluster:
        mark_edge_connections(cluster)
        corpus, history = cluster.directory / "corpus", cluster.directory / "history"
        subprocess.run([load_binary, "corpus", corpus, *CORPUS_ARGUMENTS], check=True, capture_output=True)
        require_condition(cluster.run_command("publish", "--prefetch", corpus).returncode == 0, "the publish failed")
        shutil.rmtree(corpus)
        options = f"--clients {CLIENT_COUNT} --downloads {CLIENT_COUNT} --history {history} --mix image=1 --slow 1"
        options += " --slow-rate 1MB --slow-spread 0.2 --ramp 2s --duration 100s --drain 0s --retries 0 --threads 1"
        command = [load_binary, "run", "--cacert", cluster.ca_certificate, cluster.edges[0]["https_address"]]
        load = subprocess.Popen([*command, *CORPUS_ARGUMENTS, *options.split()], stdout=subprocess.DEVNULL)
        cluster.children.append(load)
        log_metrics(cluster, "start", 8)
        idle_origin, serving_origin = sorted(
            cluster.origins, key=lambda origin: cluster.sum_metrics(origin, "origin_demand_bytes")
        )
        if not IS_CONTROL:
            [pid] = cluster.list_pids(serving_origin)
            cluster.children.append(subprocess.Popen([sys.executable, "-c", THROTTLE_SCRIPT, str(pid)]))
        log_metrics(cluster, "before the outages", 3)

        block_links(cluster.origins)
        time.sleep(OUTAGE_SECONDS)
        unblock_links([serving_origin])
        time.sleep(RETURN_DELAY_SECONDS)
        unblock_links([idle_origin])
        log_metrics(cluster, "between the outages", REFILL_SECONDS)

        second_outage_time = time.time()
        block_links(cluster.origins)
        time.sleep(OUTAGE_SECONDS)
        unblock_links(cluster.origins)
        log_metrics(cluster, "after the outages", 4)
        require_condition(load.poll() is None, "the load ended before the second outage did")
        load.terminate()
        load.wait(60)
        entries = [json.loads(line) for line in history.read_text().splitlines()]
    admitted_count = sum(entry.get("status") == 200 for entry in entries)
    require_condition(admitted_count == CLIENT_COUNT, f"{admitted_count} of {CLIENT_COUNT} downloads were admitted")
    stalls = [[microseconds / 1e6 for microseconds in entry["stall"]] for entry in entries if "stall" in entry]
    start_offsets = sorted(start - second_outage_time for start, end in stalls if end - start > MAX_STALL_SECONDS)
    reserves = [round(offset) for offset in start_offsets if offset >= 0]
    log_line(f"{len(start_offsets) - len(reserves)} stalls before the second outage; reserves in it, s: {reserves}")
    assert not reserves, (
        f"{len(reserves)} of {CLIENT_COUNT} downloads stalled for over {MAX_STALL_SECONDS} s in the second outage, "
        f"the first after {reserves[0]} s"
    )
