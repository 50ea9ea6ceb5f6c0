"""The machines of a scale test, and the placement of nodes on them."""

from dataclasses import dataclass
from pathlib import Path

ROLES = ("origin", "edge", "client", "publisher", "recorder")


@dataclass(frozen=True)
class Machine:
    role: str
    host: str
    site: str


@dataclass(frozen=True)
class Node:
    """A process. Its ports are unique in the fleet, so that any nodes can share a machine."""

    name: str
    machine: Machine
    link_port: int
    region: str = ""

    @property
    def metrics_port(self) -> int:
        return self.link_port + 1

    @property
    def https_port(self) -> int:
        return self.link_port + 2


class Inventory:
    """Reads lines of the form `ROLE HOST SITE`."""

    def __init__(self, path: Path, edge_count: int | None, region_count: int) -> None:
        lines = (
            line.split() for line in path.read_text(encoding="utf-8-sig").splitlines()
        )
        self.machines = []
        for fields in filter(None, lines):
            if len(fields) != 3 or fields[0] not in ROLES:
                raise SystemExit(
                    f"{path}: expected {'|'.join(ROLES)} HOST SITE, found {fields}"
                )
            self.machines.append(Machine(*fields))
        self.origins = [
            Node(f"origin-{index}", machine, 2900 + 2 * index)
            for index, machine in enumerate(self.get_machines("origin"))
        ]
        edge_machines = self.get_machines("edge")
        self.edges = []
        for index in range(edge_count or len(edge_machines)):
            machine_index = index % len(edge_machines)
            region = f"region-{machine_index * region_count // len(edge_machines)}"
            self.edges.append(
                Node(
                    f"edge-{index}",
                    edge_machines[machine_index],
                    3000 + 3 * index,
                    region,
                )
            )

    def get_machines(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.role == role]
