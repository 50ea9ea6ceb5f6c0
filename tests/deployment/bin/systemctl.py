#!/usr/bin/python3
"""Starts or reloads an instance of the installed unit on a test host, which has no systemd.

It applies the unit's commands, user, capabilities, directories and readiness notification.
"""

import configparser
import os
import shlex
import shutil
import socket
import subprocess
import sys
from pathlib import Path

*action, unit_name = sys.argv[1:]
instance = unit_name.removeprefix("splitkey@")
unit_text = Path("/usr/lib/systemd/system/splitkey@.service").read_text()
unit = configparser.ConfigParser(interpolation=None)
unit.read_string(unit_text.replace("%i", instance))
service = unit["Service"]
pid_file = Path("/run/hosts", socket.gethostname(), f"{instance}.pid")


def start_service() -> None:
    user = service["User"]
    for parent, key in [("/var/lib", "StateDirectory"), ("/var/log", "LogsDirectory")]:
        Path(parent, service[key]).mkdir(parents=True, exist_ok=True)
        shutil.chown(Path(parent, service[key]), user, user)
    notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    socket_path = str(pid_file.with_suffix(".socket"))
    notifications.bind(socket_path)
    shutil.chown(socket_path, user)
    notifications.settimeout(60)
    capability = service["AmbientCapabilities"].removeprefix("CAP_").lower()
    command = (
        f"setpriv --reuid {user} --regid {user} --clear-groups --no-new-privs"
        f" --inh-caps +{capability} --ambient-caps +{capability} {service['ExecStart']}"
    )
    with pid_file.with_suffix(".log").open("a") as log:
        process = subprocess.Popen(
            shlex.split(command),
            cwd="/",
            env=os.environ | {"NOTIFY_SOCKET": socket_path},
            umask=int(service["UMask"], 8),
            stdout=log,
            stderr=log,
        )
    pid_file.write_text(str(process.pid))
    assert notifications.recv(100).strip() == b"READY=1"


def reload_service() -> None:
    if pid_file.exists():
        command = service["ExecReload"].replace("$MAINPID", pid_file.read_text())
        subprocess.run(shlex.split(command), check=True)


actions = {"enable --now": start_service, "try-reload-or-restart": reload_service}
actions[" ".join(action)]()
