"""Runs one machine's part of a scale test.

splitkey, splitkey-load, splitkey-faults and splitkey-checker must be in one directory on PATH.

Run `prepare` once and copy the credentials to every machine. Then run each other command on all
machines: it does nothing where it does not apply. Collect the output directories for `report`.

On a network whose MTU is over 9,000, raise the default in net.ipv4.tcp_rmem to 4 MiB first.
"""

import argparse
import contextlib
import sys
import time
from pathlib import Path

import nodes
import outages
import package_managers
from bucket import start_store
from daily import DailyTraffic, run_concurrently
from faults import record_fault
from inventory import Inventory
from monitor import run_monitor
from phases import print_phases, record_span
from publish_stream import run_publish_stream
from recording import record_history
from report import print_report
from scenarios import SCENARIOS, Workload
from schedules import SCHEDULES
from simulation import run_simulation
from verification import PHASES, Verification


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 scripts/scale", description=__doc__)
    parser.add_argument(
        "--inventory", type=Path, default="inventory", help="lines of ROLE HOST SITE"
    )
    parser.add_argument("--host", help="this machine's HOST in the inventory")
    parser.add_argument("--credentials", type=resolve_path, default="credentials")
    parser.add_argument("--data-directory", type=resolve_path, default="data")
    parser.add_argument("--output-directory", type=resolve_path, default="output")
    parser.add_argument(
        "--edges", type=int, help="edge processes (default: one per edge machine)"
    )
    parser.add_argument(
        "--scale", type=float, default=1, help="factor on clients and rates"
    )
    parser.add_argument("--regions", type=int, default=30)
    parser.add_argument("--image-size", default="4GB")
    parser.add_argument("--packages", type=int, default=1000)
    parser.add_argument("--package-size", help="of every package (default: mixed)")
    parser.add_argument(
        "--victims",
        type=int,
        default=1,
        help="how many of the first edges `kill victims` kills",
    )
    parser.add_argument("--seed", type=int, default=0, help="of the clients' choices")
    parser.add_argument(
        "--start-time", type=float, default=0, help="wait for this Unix time first"
    )
    parser.add_argument(
        "--phase",
        dest="phase_name",
        help="record this command's start and end for `phases`",
    )
    parser.add_argument(
        "--site-options",
        default="",
        help="of `splitkey-load site`, for the commands of daily traffic",
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("prepare", help="create the credentials")
    commands.add_parser(
        "store", help="start `weed` on the `store` machine, whose bucket origins use"
    )
    start = commands.add_parser("start", help="start the nodes that are not running")
    start.add_argument(
        "--origin-set",
        action="append",
        default=[],
        metavar="TOML_LINE",
        help="{site} becomes the machine's SITE",
    )
    start.add_argument("--edge-set", action="append", default=[], metavar="TOML_LINE")
    commands.add_parser("ready", help="wait until the nodes are ready").add_argument(
        "timeout_seconds", type=float
    )
    commands.add_parser("serve", help="wait until the edges serve `/`").add_argument(
        "timeout_seconds", type=float
    )
    commands.add_parser("wait", help="do nothing, as a --phase").add_argument(
        "seconds", type=float
    )
    monitor = commands.add_parser("monitor", help="sample nodes and kernel")
    monitor.add_argument("seconds", type=int)
    monitor.add_argument(
        "--origin-interval",
        type=int,
        default=1,
        help="seconds between reads of an origin's metrics, which cost it CPU time; `report` needs 1",
    )
    commands.add_parser("publish-site", help="publish the files of daily traffic")
    commands.add_parser("update-site", help="replace indexes every 10 s").add_argument(
        "seconds", type=int
    )
    commands.add_parser("nginx", help="start nginx with those files on each origin")
    sessions = commands.add_parser("sessions", help="send daily traffic")
    sessions.add_argument(
        "--rate",
        type=float,
        help="requests per second of all clients (default: each file once per edge)",
    )
    sessions.add_argument(
        "--nginx", action="append", default=[], metavar="HOST", help="instead of edges"
    )
    sessions.add_argument(
        "--remote", action="store_true", help="use the edges of another machine"
    )
    sessions.add_argument(
        "load_options", nargs="*", help="of `splitkey-load sessions`, after --"
    )
    commands.add_parser("phases", help="print where the time went").add_argument(
        "phases", nargs="*"
    )
    commands.add_parser("publish", help="publish the corpus").add_argument(
        "version", type=int
    )
    commands.add_parser("republish", help="publish new files every 10 s").add_argument(
        "seconds", type=int
    )
    stream = commands.add_parser(
        "publish-stream", help="publish at a fixed rate, and read each publish back"
    )
    stream.add_argument("rate", type=float, help="publishes per second")
    stream.add_argument("seconds", type=int)
    simulate = commands.add_parser(
        "simulate", help="download the image through the `simulator` machines"
    )
    simulate.add_argument("download_count", type=int)
    simulate.add_argument("seconds", type=int)
    simulate.add_argument(
        "load_options", nargs=argparse.REMAINDER, help="of `splitkey-load tag-load`"
    )
    run = commands.add_parser("run", help="send a scenario's traffic")
    run.add_argument("scenario", choices=SCENARIOS)
    run.add_argument(
        "load_options",
        nargs=argparse.REMAINDER,
        help="override those of `splitkey-load run`",
    )
    commands.add_parser(
        "record", help="record and check a history; restart all nodes before its end"
    ).add_argument("seconds", type=int, help="SIGTERM to record.pid ends it earlier")
    verify = commands.add_parser(
        "verify", help="run one phase of a fault schedule (docs/verification.md)"
    )
    verify.add_argument("schedule", choices=SCHEDULES)
    verify.add_argument("phase", choices=PHASES)
    verify.add_argument(
        "--origin-regions", action="store_true", help="use each SITE as a region"
    )
    verify.add_argument(
        "--new-binary",
        type=resolve_path,
        help="an upgrade copies it over the splitkey on PATH",
    )
    commands.add_parser("warm", help="load the corpus into every edge's cache")
    commands.add_parser(
        "jobs", help="repeat apt and dnf downloads, and small publishes"
    ).add_argument("seconds", type=int)
    kill = commands.add_parser("kill", help="send SIGKILL to nodes")
    pause = commands.add_parser("pause", help="stop nodes for a time")
    slow = commands.add_parser("slow", help="let nodes run a tenth of the time")
    restart = commands.add_parser("restart", help="restart nodes in place")
    for command in (kill, pause, slow, restart):
        command.add_argument(
            "target", help="a node, region or role, `leader` or `victims`"
        )
    for command in (pause, slow):
        command.add_argument("seconds", type=float)
    kill.add_argument("--erase", action="store_true", help="also delete their data")
    report = commands.add_parser("report", help="print a scenario's results")
    report.add_argument("scenario", choices=SCENARIOS)
    report.add_argument(
        "--interval", type=int, default=10, help="seconds per row of the timeline"
    )
    report.add_argument(
        "--warmup", type=int, default=0, help="seconds to leave out of the costs"
    )
    commands.add_parser(
        "events", help="print what clients saw after each fault of `outages`"
    ).add_argument("events", nargs="+", metavar="NAME=UNIX_TIME")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    time.sleep(max(0, arguments.start_time - time.time()))
    with contextlib.ExitStack() as stack:
        if arguments.phase_name:
            stack.enter_context(
                record_span(
                    arguments.phase_name, arguments.host, arguments.output_directory
                )
            )
        run_command(arguments)


def run_command(arguments: argparse.Namespace) -> None:
    inventory = Inventory(arguments.inventory, arguments.edges, arguments.regions)
    workload = Workload(
        arguments.scale,
        arguments.image_size,
        arguments.packages,
        arguments.package_size,
        arguments.seed,
        arguments.victims,
    )
    credentials, data, output = (
        arguments.credentials,
        arguments.data_directory,
        arguments.output_directory,
    )
    roles = {
        machine.role for machine in inventory.machines if machine.host == arguments.host
    }
    if getattr(arguments, "phase", arguments.command) not in (
        "prepare",
        "report",
        "events",
        "phases",
        "plan",
    ):
        if not roles:
            sys.exit(f"--host {arguments.host} is not in {arguments.inventory}")
        data.mkdir(parents=True, exist_ok=True)
    own_nodes = [
        node
        for node in inventory.origins + inventory.edges
        if node.machine.host == arguments.host
    ]
    daily = DailyTraffic(
        arguments.site_options.split(), arguments.seed, credentials, data, output
    )
    target = getattr(arguments, "target", "")
    selected_nodes = [
        node
        for node in own_nodes
        if nodes.is_selected(node, target, inventory.edges[: arguments.victims])
    ]
    match arguments.command:
        case "prepare":
            nodes.create_credentials(inventory, credentials)
            package_managers.write_repositories(credentials / package_managers.PREFIX)
        case "store" if "store" in roles:
            start_store(arguments.host, data)
        case "start":
            for node in own_nodes:
                settings = arguments.edge_set if node.region else arguments.origin_set
                settings = [
                    line.replace("{site}", node.machine.site) for line in settings
                ]
                nodes.start_node(
                    node,
                    "\n".join(
                        [nodes.format_config(inventory, node, credentials), *settings]
                    ),
                    data,
                    log_directory=data,
                )
        case "monitor":
            run_monitor(
                inventory,
                arguments.host,
                data,
                output,
                arguments.seconds,
                arguments.origin_interval,
            )
        case "ready":
            for node in own_nodes:
                url = f"http://127.0.0.1:{node.metrics_port}/ready"
                nodes.wait_for_url(
                    url, arguments.timeout_seconds, credentials / "site.pem"
                )
        case "serve" if "edge" in roles:
            urls = [f"https://localhost:{node.https_port}/" for node in own_nodes]
            run_concurrently(
                lambda url: nodes.wait_for_url(
                    url, arguments.timeout_seconds, credentials / "site.pem"
                ),
                urls,
            )
        case "wait":
            time.sleep(arguments.seconds)
        case "publish-site" if "publisher" in roles:
            daily.publish_site(1)
        case "update-site" if "publisher" in roles:
            daily.publish_updates(arguments.seconds)
        case "nginx" if "origin" in roles:
            daily.start_nginx()
        case "sessions" if "client" in roles:
            daily.send_sessions(
                arguments.phase_name,
                inventory,
                arguments.host,
                inventory.get_client_edges(arguments.host, arguments.remote),
                arguments.rate,
                arguments.nginx,
                arguments.load_options,
            )
        case "phases":
            print_phases(output, arguments.phases)
        case "publish" if "publisher" in roles:
            workload.publish_corpus(arguments.version, credentials, data, output)
        case "republish" if "publisher" in roles:
            workload.republish_updates(arguments.seconds, credentials, data)
        case "publish-stream" if "publisher" in roles:
            run_publish_stream(
                arguments.rate,
                arguments.seconds,
                inventory.edges,
                credentials,
                data,
                output,
            )
        case "simulate" if "simulator" in roles:
            run_simulation(
                inventory,
                arguments.host,
                arguments.download_count,
                arguments.seconds,
                credentials,
                output,
                workload.get_corpus_arguments() + arguments.load_options,
            )
        case "run" if "client" in roles:
            workload.run_scenario(
                arguments.scenario,
                inventory,
                arguments.host,
                credentials,
                data,
                output,
                arguments.load_options,
            )
        case "record" if "recorder" in roles:
            seconds = arguments.seconds
            sys.exit(
                not record_history(
                    inventory, credentials, data, output, seconds, inventory.edges
                )
            )
        case "verify":
            verification = Verification(
                inventory,
                arguments.host,
                arguments.schedule,
                arguments.origin_regions,
                arguments.new_binary,
                credentials,
                data,
                output,
            )
            sys.exit(not verification.run_phase(arguments.phase))
        case "warm":
            addresses = [
                f"127.0.0.1:{node.https_port}" for node in own_nodes if node.region
            ]
            run_concurrently(
                lambda address: workload.warm_edge(address, credentials), addresses
            )
        case "jobs" if "publisher" in roles:
            edge = inventory.edges[0]
            address = f"{edge.machine.host}:{edge.https_port}"
            outages.run_jobs(address, credentials, data, output, arguments.seconds)
        case "kill":
            for node in selected_nodes:
                record_fault("kill", node, output)
                nodes.kill_node(node, data, arguments.erase)
        case "pause":
            for node in selected_nodes:
                record_fault("pause", node, output)
                nodes.pause_node(node, data, arguments.seconds)
        case "slow":
            for node in selected_nodes:
                record_fault("slow", node, output)
                nodes.slow_node(node, data, arguments.seconds)
        case "restart":
            for node in selected_nodes:
                record_fault("restart", node, output)
                nodes.restart_node(node, data)
        case "events":
            outages.print_events(output, arguments.events)
        case "report":
            sys.exit(
                not print_report(
                    arguments.scenario,
                    output,
                    arguments.interval,
                    arguments.warmup,
                )
            )


main()
