"""An edge that works but is slow stays in DNS and in its peers' fills, and `status` does not name it.

Trigger: one of four edges lacks CPU time, loses packets, has a link of 2 Mbit/s, can receive but not send, or has a cache disk
that is slow or hangs.
Expected: DNS and the peers leave it, `status` names it, and it returns after the fault. Got: only the partition had an effect.

Prints the time to each. --control causes no fault, and expects that no edge is left. Needs root, nft, tc and bindfs.
"""

import contextlib
import itertools
import json
import os
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, start_wrapped_node
from regressions.support.http_client import BackgroundLoad, fetch_responses, open_connection
from regressions.support.slow_origins import throttle_process
from regressions.support.steering import DnsServer
from regressions.support.waiting import wait_until

# The firewall recognizes the slow edge's packets by this group.
GROUP_ID = 4242
TIMEOUT = 90
CONTROL_SECONDS = float(os.environ.get("CONTROL_SECONDS", "10"))


def run_commands(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


@contextlib.contextmanager
def filter_packets(action):
    run_commands(
        "nft add table inet fault",
        "nft add chain inet fault output { type filter hook output priority 0 ; }",
        f"nft add rule inet fault output meta skgid {GROUP_ID} {action}",
    )
    yield
    run_commands("nft delete table inet fault")


@contextlib.contextmanager
def limit_link(min_packet_length):
    """Shorter packets bypass the queue, as a probe's do with fair queueing."""
    run_commands(
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 2mbit quantum 60000",
        "tc qdisc add dev lo parent 1:1 bfifo limit 50000",
    )
    with filter_packets(f"meta length >= {min_packet_length} meta priority set 1:1"):
        yield
    run_commands("tc qdisc delete dev lo root")


@contextlib.contextmanager
def lose_packets():
    """Drops on input, because a sender notices a drop on output and sends again at once."""
    with filter_packets("meta mark set 1"):
        run_commands(
            "nft add chain inet fault input { type filter hook input priority 0 ; }",
            "nft add rule inet fault input meta mark 1 numgen random mod 100 < 20 drop",
        )
        yield


def start_edges(cluster):
    """Returns the first edge's process. DNS never names the origin's 127.0.0.1, so edge N also has 127.0.1.(N+1)."""
    processes = []
    for index, edge in enumerate(cluster.edges):
        edge["ip"] = f"127.0.1.{index + 1}"
        cluster.kill_node(edge)
        cluster.edit_config(edge, r'https_address = ".*"', f'https_address = "0.0.0.0:{edge["port"]}"')
        cluster.edit_config(edge, r"public_addresses = \[.*\]", f'public_addresses = ["{edge["ip"]}:{edge["port"]}"]')
        wrapper = ["setpriv", "--clear-groups", f"--regid={GROUP_ID + index}"]
        processes.append(start_wrapped_node(cluster, edge, wrapper))
    for edge in cluster.edges:
        cluster.wait_until_ready(edge)
    return processes[0]


def mount_cache(cluster, edge):
    """Returns the process that serves the edge's cache directory."""
    directory, backing_directory = Path(edge["data_directory"], "cache"), cluster.directory / "backing"
    cluster.kill_node(edge)
    directory.rename(backing_directory)
    directory.mkdir()
    process = subprocess.Popen(["bindfs", "-f", "-o", "direct_io", backing_directory, directory])
    cluster.children.append(process)
    require_condition(wait_until(directory.is_mount, 10), "bindfs did not mount")
    return process


@pytest.mark.bug("H230")
@pytest.mark.parametrize("fault", ["cpu", "loss", "link", "idle link", "partition", "slow disk", "hung disk"])
def test_slow_edge_is_left_and_named(fault):
    run_commands("ip link set lo mtu 1500 gso_max_segs 1")
    settings = ["relay.workers=2", "cache.memory_size=4MiB"]
    with Cluster(edge_count=4, edge_settings=settings) as cluster, contextlib.ExitStack() as stack:
        slow_edge, *healthy_edges = cluster.edges
        files = {f"/{index}.deb": create_content(index, 200_000) for index in range(100)}
        cold_files = {f"/cold/{index}": create_content(index, 100) for index in range(1000)}
        cold_paths = itertools.cycle(cold_files)
        cluster.publish_files(files | cold_files | {"/image": create_content("image", 400_000)})
        disk_process = mount_cache(cluster, slow_edge) if "disk" in fault else None
        edge_process = start_edges(cluster)
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)

        def count_peers():
            # An edge updates the metric at a miss, and otherwise only every 5 s.
            for edge in healthy_edges:
                fetch_responses(cluster, [next(cold_paths)], edge)
            return {cluster.sum_metrics(edge, "fill_peers") for edge in healthy_edges}

        def list_problems():
            problems = json.loads(cluster.run_command("status", "--json").stdout)["problems"]
            return {problem["subject"]: problem for problem in problems if problem["subject"].startswith("edge-")}

        def is_fleet_whole():
            return len(server.list_addresses()) == 4 and count_peers() == {3}

        load = BackgroundLoad(cluster, healthy_edges, files, connection_count=3, interval=0.05)
        stack.callback(load.stop_load)
        if fault != "idle link":
            fetch_responses(cluster, files, slow_edge)
            slow_load = BackgroundLoad(cluster, [slow_edge], files, connection_count=4, interval=0.05, timeout=3)
            stack.callback(slow_load.stop_load)
        require_condition(wait_until(is_fleet_whole, TIMEOUT), "the fleet is incomplete")
        if IS_CONTROL:
            assert not wait_until(lambda: not is_fleet_whole() or list_problems(), CONTROL_SECONDS, 1)
            return

        faults = {
            "cpu": lambda: throttle_process(edge_process.pid, 0.09, 0.01),
            "loss": lose_packets,
            "link": lambda: limit_link(1),
            "idle link": lambda: limit_link(1200),
            "partition": lambda: filter_packets("drop"),
            "slow disk": lambda: throttle_process(disk_process.pid, 0.5, 0.0005),
            "hung disk": lambda: throttle_process(disk_process.pid, 3600, 0),
        }
        conditions = {
            "DNS": lambda: server.list_addresses() == [edge["ip"] for edge in healthy_edges],
            "peers": lambda: count_peers() == {2},
            "status": lambda: slow_edge["name"] in list_problems(),
        }
        with faults[fault]():
            start_time, seconds = time.monotonic(), {}
            if fault == "idle link":
                fetch_responses(cluster, ["/image"], slow_edge)

            def check_conditions():
                for name, condition in conditions.items():
                    if name not in seconds and condition():
                        seconds[name] = round(time.monotonic() - start_time, 1)
                return len(seconds) == len(conditions)

            assert wait_until(check_conditions, TIMEOUT), f"only {seconds}"
            problem = list_problems().get(slow_edge["name"], {})
            print(f"{fault}: seconds until each has noticed: {seconds}; {problem.get('message')}")
        assert load.outcomes.keys() == {"ok"}
        if fault in ("cpu", "hung disk"):
            assert wait_until(is_fleet_whole, TIMEOUT), "the edge has not returned"


@pytest.mark.bug("B210")
def test_aborting_client_earns_no_advice_to_revoke(cluster):
    cluster.publish_files({"/image": create_content("image", 32 * MIB)})
    for _ in range(4):
        with contextlib.closing(open_connection(cluster)) as connection:
            connection.request("GET", "/image")
            with connection.getresponse() as response:
                response.read(1000)

    def find_problem():
        problems = json.loads(cluster.run_command("status", "--json").stdout)["problems"]
        return next((problem for problem in problems if problem["kind"] == "cuts_downloads"), None)

    problem = wait_until(find_problem, TIMEOUT)
    require_condition(problem, "the aborts have caused no finding")
    assert "revoke" not in problem["action"]
