#!/usr/bin/env python3
"""Stands in for `docker build`, `run` and `stop`, with overlay mounts, namespaces and chroot.

It knows only the instructions and options that the project uses, and fails on any other. Containers share the
caller's network. Its state is in the directory STATE_DIRECTORY, where `bases/NAME-TAG` is the root of the image NAME:TAG.
"""

import argparse
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

STATE = Path(os.environ["STATE_DIRECTORY"])
PATH = (
    "/usr/local/cargo/bin:/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
)


def run_checked(*command, **options):
    subprocess.run(list(map(str, command)), check=True, **options)


def mount_overlay(layers):
    """Returns a root file system and the layer that receives its changes."""
    directory = Path(tempfile.mkdtemp(dir=STATE))
    root, upper, work = (directory / name for name in ("root", "upper", "work"))
    for path in (root, upper, work):
        path.mkdir()
    options = f"lowerdir={':'.join(reversed(layers))},upperdir={upper},workdir={work}"
    run_checked("mount", "-t", "overlay", "-o", options, "image", root)
    return root, str(upper)


def create_command(root, image, arguments, environment=()):
    """Runs `arguments` as process 1 in `root`, as the image's user."""
    user, group = image["user"].split(":")
    capabilities = [] if user == "0" else ["--bounding-set=-all,+net_bind_service"]
    variables = [f"PATH={PATH}", *image["environment"], *environment]
    return [
        *("unshare", "--fork", "--kill-child", "--pid", "--mount", "sh", "-ec"),
        'mount -t proc proc "$0/proc"; mount --rbind /dev "$0/dev"; exec chroot "$0" "$@"',
        *(
            root,
            "setpriv",
            f"--reuid={user}",
            f"--regid={group}",
            "--clear-groups",
            *capabilities,
        ),
        *(
            "env",
            "--ignore-environment",
            f"--chdir={image['directory']}",
            *variables,
            *arguments,
        ),
    ]


def parse_stages(file):
    text = re.sub(r"^\s*#.*\n", "", file.read_text(), flags=re.MULTILINE).replace(
        "\\\n", ""
    )
    stages = {}
    for instruction, value in (
        line.split(" ", 1) for line in text.splitlines() if line
    ):
        if instruction == "FROM":
            parent, name = value.split(" AS ")
            stages[name] = (parent, [])
        else:
            stages[name][1].append((instruction, value))
    return stages


def build_stage(stages, name, context):
    record = STATE / f"stage-{name}.json"
    if record.exists():
        return json.loads(record.read_text())
    parent, instructions = stages[name]
    if parent in stages:
        image = build_stage(stages, parent, context)
    else:
        layers = [str(STATE / "bases" / Path(parent).name.replace(":", "-"))]
        image = {
            "layers": layers,
            "user": "0:0",
            "directory": "/",
            "environment": [],
            "CMD": [],
        }
    root, layer = mount_overlay(image["layers"])
    for instruction, value in instructions:
        match instruction, shlex.split(value):
            case "RUN", _:
                run_checked(*create_command(root, image, ["sh", "-c", value]))
            case "COPY", [".", "."]:
                names = re.findall(
                    r"^!(.+)",
                    (context / ".dockerignore").read_text(),
                    flags=re.MULTILINE,
                )
                run_checked(
                    "cp", "-r", *names, f"{root}{image['directory']}", cwd=context
                )
            case "COPY", [option, source, destination] if option.startswith("--from="):
                layers = build_stage(stages, option.removeprefix("--from="), context)[
                    "layers"
                ]
                run_checked("cp", "-p", layers[-1] + source, f"{root}{destination}")
            case "WORKDIR", [directory]:
                Path(f"{root}{directory}").mkdir(parents=True, exist_ok=True)
                image["directory"] = directory
            case "USER", [user]:
                image["user"] = user
            case "ENV", [variable]:
                image["environment"].append(variable)
            case "CMD" | "ENTRYPOINT", _:
                image[instruction] = json.loads(value)
            case "VOLUME", _:
                assert all(
                    Path(f"{root}{path}").is_dir() for path in json.loads(value)
                ), value
            case "EXPOSE", _:
                pass
            case _:
                sys.exit(f"unsupported instruction: {instruction} {value}")
    run_checked("umount", root)
    image["layers"].append(layer)
    record.write_text(json.dumps(image))
    return image


def build_image(arguments):
    image = build_stage(
        parse_stages(arguments.file), arguments.target, arguments.context
    )
    (STATE / f"image-{arguments.tag}.json").write_text(json.dumps(image))


def run_container(arguments):
    image = json.loads((STATE / f"image-{arguments.image}.json").read_text())
    assert image["user"] != "0:0", f"{arguments.image} runs as root"
    root, _ = mount_overlay(image["layers"])
    (root / "etc/hosts").write_text("127.0.0.1 localhost\n")
    for source, destination in (volume.split(":") for volume in arguments.volume):
        mount_point, source = Path(f"{root}{destination}"), STATE / "volumes" / source
        mount_point.mkdir(parents=True, exist_ok=True)
        # A new named volume gets the content and the owner of the image's directory.
        if not source.exists():
            run_checked("cp", "-a", mount_point, source)
        run_checked("mount", "--bind", source, mount_point)
    environment = [f"{name}={os.environ[name]}" for name in arguments.env]
    command = create_command(
        root,
        image,
        image["ENTRYPOINT"] + (arguments.arguments or image["CMD"]),
        environment,
    )
    if not arguments.detach:
        sys.exit(subprocess.run(command, check=False).returncode)
    with open(STATE / f"{arguments.name}.log", "a") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
    (STATE / f"{arguments.name}.pid").write_text(str(process.pid))


def stop_container(arguments):
    parent_id = (STATE / f"{arguments.name}.pid").read_text()
    process_id = int(Path(f"/proc/{parent_id}/task/{parent_id}/children").read_text())
    os.kill(process_id, signal.SIGTERM)
    while Path(f"/proc/{process_id}").exists():
        time.sleep(0.05)


def main():
    parser = argparse.ArgumentParser()
    commands = parser.add_subparsers(required=True)
    build, run, stop = map(commands.add_parser, ("build", "run", "stop"))
    for command, function in (
        (build, build_image),
        (run, run_container),
        (stop, stop_container),
    ):
        command.set_defaults(function=function)
    build.add_argument("--file", type=Path)
    build.add_argument("--target")
    build.add_argument("--tag")
    build.add_argument("context", type=Path)
    for option in ("--rm", "--detach"):
        run.add_argument(option, action="store_true")
    for option in ("--name", "--restart", "--stop-timeout"):
        run.add_argument(option)
    for option in ("--env", "--volume"):
        run.add_argument(option, action="append", default=[])
    run.add_argument("--network", choices=["host"], required=True)
    run.add_argument("image")
    run.add_argument("arguments", nargs=argparse.REMAINDER)
    stop.add_argument("name")
    arguments = parser.parse_args()
    arguments.function(arguments)


main()
