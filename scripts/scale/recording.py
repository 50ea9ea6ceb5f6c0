"""Records and checks a history of publishes and requests beside the scenarios."""

import socket
import subprocess
import time
from pathlib import Path

from inventory import Inventory, Node

# Leaves intervals in which the corpus publisher can compare its tree and commit.
MAX_WRITE_DELAY = "5s"


def record_history(
    inventory: Inventory,
    credentials: Path,
    data_directory: Path,
    output_directory: Path,
    duration_seconds: int,
    edges: list[Node],
    is_shared_site: bool = True,
    has_previous_release: bool = False,
) -> bool:
    """Returns whether the history has no violation."""
    name = f"record-{int(time.time())}"
    addresses = (f"{edge.machine.host}:{edge.https_port}" for edge in edges)
    origins = (
        f"{socket.gethostbyname(origin.machine.host)}:{origin.metrics_port}"
        for origin in inventory.origins
    )
    command = [
        "splitkey-faults",
        "record",
        ",".join(addresses),
        f"--origin-metrics={','.join(origins)}",
        f"--cacert={credentials}/site.pem",
        f"--admin-config={credentials}/admin.toml",
        f"--duration={duration_seconds}s",
        f"--output-directory={data_directory / name}",
    ]
    if is_shared_site:
        command += [f"--prefix={name}", f"--max-write-delay={MAX_WRITE_DELAY}"]
    if has_previous_release:
        command.append("--previous-release")
    with (output_directory / f"{name}.txt").open("w") as report:
        process = subprocess.Popen(command, stdout=report, stderr=report)
    (data_directory / "record.pid").write_text(str(process.pid))
    process.wait()
    with (output_directory / f"{name}.jsonl.gz").open("wb") as archive:
        history = data_directory / name / "history.jsonl"
        subprocess.run(["gzip", "--stdout", history], stdout=archive, check=True)
    return process.returncode == 0
