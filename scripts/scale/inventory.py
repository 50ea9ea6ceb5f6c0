"""The machines of a scale test, and the placement of nodes on them."""

from dataclasses import dataclass
from pathlib import Path

ROLES = ("origin", "edge", "client", "publisher", "recorder", "store", "simulator")
SIMULATED_EDGES_PER_MACHINE = 8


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
        machines = [
            edge_machines[index % len(edge_machines)]
            for index in range(edge_count or len(edge_machines))
        ]
        # Regions are consecutive edges of one site. So the edges of a machine are in different
        # regions, and its clients outlive the loss of one.
        sites = list(dict.fromkeys(machine.site for machine in machines))
        indexes = sorted(
            range(len(machines)), key=lambda index: sites.index(machines[index].site)
        )
        ranks = {index: rank for rank, index in enumerate(indexes)}
        self.edges = [
            Node(
                f"edge-{index}",
                machine,
                3000 + 3 * index,
                f"region-{ranks[index] * region_count // len(machines)}",
            )
            for index, machine in enumerate(machines)
        ]
        simulators = self.get_machines("simulator") * SIMULATED_EDGES_PER_MACHINE
        self.simulated_edges = [
            Node(f"simulated-{index}", machine, 2000 + index, "simulated")
            for index, machine in enumerate(simulators)
        ]

    def get_machines(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.role == role]

    def get_client_edges(self, host: str, is_remote: bool) -> list[Node]:
        """Returns the edges of `host`, or with `is_remote` those of its site's next edge machine."""
        if is_remote:
            machines = self.get_machines("edge")
            site = next(machine.site for machine in machines if machine.host == host)
            hosts = [machine.host for machine in machines if machine.site == site]
            host = hosts[(hosts.index(host) + 1) % len(hosts)]
        return [edge for edge in self.edges if edge.machine.host == host]
