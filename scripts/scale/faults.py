"""The record of the faults that `kill`, `pause`, `slow` and `restart` caused."""

import json
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from inventory import Node


@dataclass(frozen=True, order=True)
class Fault:
    time: float
    action: str
    role: str
    name: str
    https_port: int

    def is_edge_kill(self) -> bool:
        return (self.action, self.role) == ("kill", "edge")


def record_fault(action: str, node: Node, output_directory: Path) -> None:
    fault = Fault(time.time(), action, node.machine.role, node.name, node.https_port)
    print(f"{action} {node.name} at {fault.time:.3f}")
    with (output_directory / "faults.jsonl").open("a") as file:
        print(json.dumps(asdict(fault)), file=file)


def read_faults(directory: Path, start_time: int, end_time: int) -> list[Fault]:
    faults = (
        Fault(**json.loads(line))
        for file in directory.rglob("faults.jsonl")
        for line in file.read_text().splitlines()
    )
    return sorted(fault for fault in faults if start_time <= fault.time <= end_time)
