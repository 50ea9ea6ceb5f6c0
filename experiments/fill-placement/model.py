"""Compares owner placements and warming on cold latency and origin bytes. See README.md."""

import itertools
import math
import random
from collections.abc import Callable

# Latitude and longitude of 30 regions. The first four have origins.
REGIONS = [
    (50, 9), (39, -77), (1, 104), (37, -122), (51, 0), (49, 2), (52, 5), (59, 18), (52, 21), (40, -4),
    (45, 9), (41, 29), (42, -88), (33, -97), (26, -80), (48, -122), (44, -79), (19, -99), (-24, -47), (-33, -71),
    (5, -74), (36, 140), (38, 127), (22, 114), (19, 73), (-6, 107), (-34, 151), (25, 55), (-26, 28), (6, 3),
]  # fmt: skip
SITES = range(4)
PACKAGE_COUNT = 60_000
REQUEST_COUNT = 2_000_000
PUBLISH_COUNT = 20
REPLACED_FRACTION = 0.005
# Requests that arrive until the other sites know a holder: 300 ms of 40 million a day.
REPORT_DELAY = 139
HOLDER_PLACEMENT = "nearest site, with holders over 1 MiB"


def compute_round_trip(first: tuple[int, int], second: tuple[int, int]) -> float:
    """Returns milliseconds, for fibre that is 1.5 times as long as the great circle."""
    (a, b), (c, d) = (map(math.radians, point) for point in (first, second))
    cosine = math.sin(a) * math.sin(c) + math.cos(a) * math.cos(c) * math.cos(b - d)
    return 1 + 0.015 * 6371 * math.acos(min(1, cosine))


ROUND_TRIPS = [[compute_round_trip(a, b) for b in REGIONS] for a in REGIONS]
NEAREST_SITES = [min(SITES, key=row.__getitem__) for row in ROUND_TRIPS]
SIZES = [
    min(200e6, max(700, 59e3 * (quantile / (1 - quantile)) ** 1.34))
    for quantile in ((0.5 + 0.618033988749895 * i) % 1 for i in range(PACKAGE_COUNT))
]

# Maps a region, a blob's size and a random number of the blob to the region of its owner.
Placement = Callable[[int, float, int], int]


def create_hybrid(size_limit: float) -> Placement:
    return lambda region, size, key: (
        NEAREST_SITES[region] if size <= size_limit else key % len(SITES)
    )


PLACEMENTS: dict[str, Placement] = {
    "any edge": lambda region, size, key: key % len(REGIONS),
    "any site": create_hybrid(0),
    "nearest site to 256 KiB": create_hybrid(256 << 10),
    "nearest site to 1 MiB": create_hybrid(1 << 20),
    "nearest site to 2 MiB": create_hybrid(2 << 20),
    "nearest site to 4 MiB": create_hybrid(4 << 20),
    "nearest site to 8 MiB": create_hybrid(8 << 20),
    "nearest site": create_hybrid(math.inf),
    HOLDER_PLACEMENT: create_hybrid(math.inf),
    "own region": lambda region, size, key: region,
}


def run_model(name: str, warmed_count: int, seed: int) -> str:
    """The successors of the `warmed_count` most popular packages are sent to every region."""
    generator = random.Random(seed)
    weights = list(itertools.accumulate((i + 1) ** -0.9 for i in range(PACKAGE_COUNT)))
    keys = [generator.getrandbits(32) for _ in SIZES]
    holders: list[set[int]] = [set() for _ in SIZES]
    origin_bytes = remote_bytes = delivered_bytes = 0.0
    # The site and the request number of each blob's first fill.
    first_fills: dict[int, tuple[int, int]] = {}
    request_numbers = itertools.count()

    def fill_region(region: int, index: int) -> float:
        nonlocal origin_bytes, remote_bytes
        now = next(request_numbers)
        if region in holders[index]:
            return 0
        owner = PLACEMENTS[name](region, SIZES[index], keys[index])
        wait = ROUND_TRIPS[region][owner]
        remote_bytes += SIZES[index] * (owner != region)
        if not holders[index]:
            first_fills[index] = owner, now
        if owner not in holders[index]:
            wait += ROUND_TRIPS[owner][NEAREST_SITES[owner]]
            site, filled_at = first_fills[index]
            is_reported = name == HOLDER_PLACEMENT and now > filled_at + REPORT_DELAY
            if is_reported and SIZES[index] > 1 << 20:
                wait += ROUND_TRIPS[owner][site]
                remote_bytes += SIZES[index]
            else:
                origin_bytes += SIZES[index]
        holders[index] |= {region, owner}
        return wait

    columns = []
    for _phase in ("cold", "warm"):
        origin_bytes = remote_bytes = delivered_bytes = 0
        waits, large_waits = [], []
        for _ in range(PUBLISH_COUNT):
            replaced_count = int(REPLACED_FRACTION * PACKAGE_COUNT)
            for index in generator.sample(range(PACKAGE_COUNT), replaced_count):
                holders[index] = set()
                for region in range(len(REGIONS) * (index < warmed_count)):
                    fill_region(region, index)
            for index in generator.choices(
                range(PACKAGE_COUNT),
                cum_weights=weights,
                k=REQUEST_COUNT // PUBLISH_COUNT,
            ):
                wait = fill_region(generator.randrange(len(REGIONS)), index)
                delivered_bytes += SIZES[index]
                (waits if SIZES[index] < 1e6 else large_waits).append(wait)
        waits.sort()
        columns += [
            f"{sum(waits) / len(waits):.1f}",
            f"{waits[len(waits) * 99 // 100]:.0f}",
            f"{sum(large_waits) / len(large_waits):.1f}",
            f"{100 * origin_bytes / delivered_bytes:.2f}%",
            f"{remote_bytes / 1e9:.0f}",
        ]
    return f"| {name} | {warmed_count} | {' | '.join(columns)} |"


print(
    "placement, warmed; cold, then warm: mean ms, p99 ms, mean ms over 1 MB, origin fill, remote GB"
)
for placement in PLACEMENTS:
    print(run_model(placement, 0, seed=1), flush=True)
for count in (600, 6_000, PACKAGE_COUNT):
    print(run_model("nearest site to 1 MiB", count, seed=1), flush=True)
