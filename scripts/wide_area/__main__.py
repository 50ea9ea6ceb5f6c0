"""Times real clients against splitkey and nginx across a wide-area network. It needs root.

`emulate` does everything on this machine. For separate machines, run `prepare` once and copy the
plan, the packages and the binaries to the same paths on each. For each round, run `start`, `round`
and `stop`, each on all machines at once. The client's machine has the results.
"""

import argparse
import itertools
import math
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from . import emulator
from .corpus import download_packages
from .jobs import JOBS
from .measurement import run_round
from .plan import NGINX_PORTS, Plan, run_checked
from .report import print_report
from .servers import Machine, stop_servers
from .topology import LAYOUTS, MACHINES

TARGET_DIRECTORY = Path(
    os.environ.get("CARGO_TARGET_DIR", Path(__file__).parents[2] / "target")
)
# Set in a process that has entered its namespaces.
NAMESPACE_VARIABLE = "SPLITKEY_WIDE_AREA_NAMESPACE"
EMULATED_WORKER_COUNT = 4


def resolve_path(text: str | Path) -> Path:
    return Path(text).resolve()


def add_list_argument(
    parser: argparse.ArgumentParser, name: str, choices: list[str], default: str
) -> None:
    def parse_list(text: str) -> list[str]:
        items = choices if text == "all" else list(filter(None, text.split(",")))
        if unknown_items := set(items) - set(choices):
            raise argparse.ArgumentTypeError(f"unknown: {', '.join(unknown_items)}")
        return items

    parser.add_argument(
        name,
        type=parse_list,
        default=default,
        help=f"`all`, or some of {','.join(choices)} (default: {default})",
    )


def parse_pair(text: str) -> tuple[str, str]:
    name, value = text.split("=", 1)
    return name, value


def parse_arguments() -> argparse.Namespace:
    plan = argparse.ArgumentParser(add_help=False)
    plan.add_argument(
        "--layout",
        choices=LAYOUTS,
        default="eu",
        help="3 origins in eu, or 2 each in eu, us and asia",
    )
    add_list_argument(plan, "--jobs", list(JOBS), "apt,serial,one,image")
    add_list_argument(plan, "--nginx", list(NGINX_PORTS), "nginx-edge")
    plan.add_argument(
        "--fleet",
        type=parse_pair,
        action="append",
        metavar="NAME=BINARY",
        help="a splitkey binary to measure; repeatable (default: the release build)",
    )
    plan.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="FLEET:ROLE:TOML_LINE",
        help="FLEET may be `all`; ROLE is `origin` or `edge`; {site} becomes the node's site",
    )
    plan.add_argument(
        "--without-regions",
        action="append",
        default=[],
        metavar="FLEET",
        help="omit the `region` key of this fleet's origins, which layout `spread` sets",
    )
    plan.add_argument(
        "--package-directory",
        type=resolve_path,
        default=TARGET_DIRECTORY / "wide-area-packages",
        help="downloaded if it is missing",
    )
    plan.add_argument(
        "--megabits-per-second",
        type=float,
        default=400,
        help="between two machines; only `emulate` enforces it",
    )
    output = argparse.ArgumentParser(add_help=False)
    output.add_argument(
        "--data-directory",
        type=resolve_path,
        default=TARGET_DIRECTORY / "wide-area-data",
    )
    output.add_argument(
        "--output-directory",
        type=resolve_path,
        default=TARGET_DIRECTORY / "wide-area",
        help="for logs and results.jsonl",
    )
    role = argparse.ArgumentParser(add_help=False, parents=[output])
    role.add_argument("plan_directory", type=resolve_path)
    role.add_argument("machine", choices=MACHINES)

    parser = argparse.ArgumentParser(
        prog="scripts/benchmark-wide-area", description=__doc__
    )
    add_command = parser.add_subparsers(dest="command", required=True).add_parser
    emulate = add_command("emulate", parents=[plan, output], help="run on this machine")
    emulate.add_argument("--rounds", type=int, default=3)
    emulate.add_argument("--loss-percent", type=float, default=0, help="each way")
    emulate.add_argument(
        "--sysctl",
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="a network setting of every machine; repeatable",
    )
    prepare = add_command("prepare", parents=[plan], help="write plan and credentials")
    prepare.add_argument("plan_directory", type=resolve_path)
    prepare.add_argument(
        "addresses",
        type=parse_pair,
        nargs=len(MACHINES),
        metavar="MACHINE=IP",
        help=", ".join(MACHINES),
    )
    add_command("start", parents=[role], help="start the origins and publish")
    add_command(
        "round", parents=[role], help="empty the edges, and run each job cold and warm"
    ).add_argument("index", type=int)
    add_command("stop", parents=[role], help="stop the servers and delete their data")
    add_command("report", help="print results").add_argument(
        "results", type=Path, nargs="+"
    )
    return parser.parse_args()


def enter_namespaces(*options: str) -> None:
    """Restarts this command under `unshare --mount`, once."""
    if os.environ.pop(NAMESPACE_VARIABLE, None) is None:
        command = ["unshare", "--mount", *options, *sys.orig_argv]
        os.execvpe("unshare", command, os.environ | {NAMESPACE_VARIABLE: "1"})


def create_plan(
    arguments: argparse.Namespace, addresses: dict[str, str], directory: Path
) -> None:
    fleets = arguments.fleet or [("splitkey", TARGET_DIRECTORY / "release/splitkey")]
    region_settings = [
        f'{name}:origin:region = "{{site}}"'
        for name, _ in fleets
        if arguments.layout == "spread" and name not in arguments.without_regions
    ]
    Plan(
        arguments.layout,
        arguments.jobs,
        arguments.nginx,
        {name: str(resolve_path(binary)) for name, binary in fleets},
        arguments.set + region_settings,
        addresses,
        str(arguments.package_directory),
        arguments.megabits_per_second,
        str(directory),
    ).save()


def run_emulation(arguments: argparse.Namespace, directory: Path) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    network = emulator.Network()
    for machine, setting in itertools.product(MACHINES, arguments.sysctl):
        run_checked(["ip", "netns", "exec", machine, "sysctl", setting])
    arguments.set += [
        f"all:origin:workers = {EMULATED_WORKER_COUNT}",
        f"all:edge:relay.workers = {EMULATED_WORKER_COUNT}",
    ]
    create_plan(arguments, emulator.ADDRESSES, directory / "plan")
    results = arguments.output_directory / "results.jsonl"
    results.unlink(missing_ok=True)
    plan = Plan.load(directory / "plan")
    Machine(plan, "client", directory, arguments.output_directory).write_repositories()

    def run_on_all_machines(command: str, *options: str) -> None:
        processes = [
            subprocess.Popen(
                [
                    "ip",
                    "netns",
                    "exec",
                    machine,
                    sys.executable,
                    "-u",
                    "-m",
                    __package__,
                ]
                + [command, plan.directory, machine, *options]
                + [f"--data-directory={directory}"]
                + [f"--output-directory={arguments.output_directory}"]
            )
            for machine in MACHINES
        ]
        if any(process.wait() for process in processes):
            raise SystemExit(f"`{command}` failed: see {arguments.output_directory}")

    for index in range(arguments.rounds):
        network.set_limits(math.inf, 0)
        run_on_all_machines("start")
        network.set_limits(arguments.megabits_per_second, arguments.loss_percent)
        run_on_all_machines("round", str(index))
        # Origins remember which files they have sent, so each round needs new ones.
        stop_servers(directory)
    print_report([results])


def main() -> None:
    arguments = parse_arguments()
    match arguments.command:
        case "emulate":
            download_packages(arguments.package_directory)
            # Every process ends with the PID namespace.
            enter_namespaces("--net", "--pid", "--kill-child", "--mount-proc")
            arguments.data_directory.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=arguments.data_directory) as directory:
                try:
                    run_emulation(arguments, Path(directory))
                finally:
                    stop_servers(Path(directory))
        case "prepare":
            download_packages(arguments.package_directory)
            create_plan(arguments, dict(arguments.addresses), arguments.plan_directory)
        case "report":
            print_report(arguments.results)
        case command:
            machine = Machine(
                Plan.load(arguments.plan_directory),
                arguments.machine,
                arguments.data_directory,
                arguments.output_directory,
            )
            if command == "start":
                machine.start_origins()
            elif command == "stop":
                stop_servers(machine.data_directory)
            elif machine.name == "client":
                enter_namespaces()
                run_round(machine, arguments.index)
            else:
                machine.restart_edges()


main()
