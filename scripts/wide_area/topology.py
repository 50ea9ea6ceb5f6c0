"""Sites, machines, and the placement of servers on them."""

from dataclasses import dataclass

# The client resolves these names to its edge's machine and to nginx's origin machine.
EDGE_HOST_NAME = "mirror.test"
ORIGIN_HOST_NAME = "origin.test"

ROUND_TRIP_MS = {
    ("client", "near"): 10,
    ("client", "eu"): 110,
    ("client", "us"): 30,
    ("client", "asia"): 160,
    ("near", "eu"): 100,
    ("near", "us"): 20,
    ("near", "asia"): 150,
    ("eu", "us"): 90,
    ("eu", "asia"): 180,
    ("us", "asia"): 140,
}
MACHINES = ["client", "near-1", "near-2", "eu-1", "eu-2", "us", "asia"]
# The client uses the first edge.
EDGE_MACHINES = ["near-1", "near-2", "near-2", "eu-2", "eu-2"] + 2 * ["us", "asia"]
PUBLISHER_MACHINE = "eu-1"


@dataclass(frozen=True)
class Layout:
    origin_machines: list[str]
    # The origin machine that is nearest to the client.
    nginx_origin_machine: str


LAYOUTS = {
    "eu": Layout(["eu-1", "eu-1", "eu-2"], "eu-1"),
    "spread": Layout(["eu-1", "eu-2", "us", "us", "asia", "asia"], "us"),
}


def get_site(machine: str) -> str:
    return machine.split("-")[0]


def get_round_trip(first_machine: str, second_machine: str) -> float:
    """Returns seconds. Machines of one site are 1 ms apart."""
    sites = get_site(first_machine), get_site(second_machine)
    if sites[0] == sites[1]:
        return 0.001
    return (ROUND_TRIP_MS.get(sites) or ROUND_TRIP_MS[sites[1], sites[0]]) / 1000


@dataclass(frozen=True)
class Node:
    """A splitkey process. Its ports are unique, so that any nodes can share a host."""

    role: str
    name: str
    machine: str
    address: str
    link_port: int

    @property
    def metrics_port(self) -> int:
        return self.link_port + 1

    @property
    def https_port(self) -> int:
        return self.link_port + 2


def place_nodes(
    role: str, machines: list[str], addresses: dict[str, str], base_port: int
) -> list[Node]:
    return [
        Node(
            role, f"{role}-{index}", machine, addresses[machine], base_port + 3 * index
        )
        for index, machine in enumerate(machines)
    ]
