"""The fault schedules of `verify`. Location N is the Nth distinct SITE of the inventory's nodes."""

from dataclasses import dataclass

from inventory import Inventory

LOAD_SECONDS = 375
# The recorder measures the origin share last, when all other downloads must have ended.
RECORD_SECONDS = 405


@dataclass(frozen=True, order=True)
class Step:
    """`target` is `all`, `leader`, a role or a node, optionally followed by `@` and locations."""

    start_seconds: int
    action: str
    target: str
    duration_seconds: int = 0
    # Of `download`. No other client requests these files.
    file_set_index: int = 0


# The operator causes these. A partition separates the target from the other nodes, but not from
# clients. A one-way partition drops only what the target sends.
EXTERNAL_ACTIONS = ("power-loss", "partition", "one-way-partition")
FILE_SET_COUNT = 3

FAULT_STEPS = [
    # The holders of a file set are silent.
    Step(12, "download", "edge@1", file_set_index=0),
    Step(22, "pause", "edge@1", 15),
    Step(24, "download", "edge@0", file_set_index=0),
    # They have lost their disks.
    Step(42, "download", "edge@1", file_set_index=1),
    Step(50, "erase", "edge@1"),
    Step(54, "download", "edge@0", file_set_index=1),
    # They are dead, and all origins have restarted.
    Step(60, "download", "edge@1", file_set_index=2),
    Step(72, "power-loss", "origin", 4),
    Step(94, "kill", "edge@1", 10),
    Step(96, "download", "edge@0", file_set_index=2),
    Step(110, "power-loss", "edge", 4),
    Step(125, "partition", "all@1", 12),
    Step(145, "power-loss", "all@0", 6),
    Step(165, "partition", "origin", 8),
    Step(182, "erase", "origin-1"),
    Step(200, "fill-disk", "origin-2", 20),
    Step(200, "fill-disk", "edge@0", 20),
    Step(224, "one-way-partition", "all@0", 10),
    Step(240, "back-up", "origin-0"),
    Step(245, "restart", "origin-1"),
    Step(250, "restart", "edge"),
    Step(260, "pause", "leader", 6),
    Step(274, "revoke", "recorder"),
    Step(297, "power-loss", "all@1,2", 8),
    Step(322, "partition", "all@0", 8),
    Step(338, "power-loss", "all", 8),
]


def create_upgrade_steps(inventory: Inventory, is_edges_first: bool) -> list[Step]:
    edge_start, origin_start = (30, 180) if is_edges_first else (190, 30)
    steps = [
        Step(310, "upgrade", "publisher"),
        Step(338, "power-loss", "all", 8),
        # With two equal locations, the edges of the first are upgraded and the others are not.
        Step(edge_start + 44, "download", "edge@0", file_set_index=0),
        Step(edge_start + 45, "download", "edge@1", file_set_index=0),
        Step(edge_start + 46, "download", "edge@1", file_set_index=1),
        Step(edge_start + 47, "download", "edge@0", file_set_index=1),
        Step(170, "download", "edge", file_set_index=2),
    ]
    for start, nodes in (
        (edge_start, inventory.edges),
        (origin_start, inventory.origins),
    ):
        steps += [
            Step(start + 120 * index // len(nodes), "upgrade", node.name)
            for index, node in enumerate(nodes)
        ]
    if not is_edges_first:
        steps.append(Step(origin_start + 48, "power-loss", "origin", 2))
    return sorted(steps)


SCHEDULES = {
    "faults": lambda _inventory: FAULT_STEPS,
    "edges-first": lambda inventory: create_upgrade_steps(inventory, True),
    "origins-first": lambda inventory: create_upgrade_steps(inventory, False),
}
