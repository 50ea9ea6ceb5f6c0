"""Compares the origin's CPU time for popular paths in a catalog of 10 million with that of another build.

    SPLITKEY=target/release/splitkey PYTHONPATH=tests python3 experiments/catalog-store/popular_paths.py OTHER_BINARY

A third site has only the popular paths. All three get equal sessions at the same time.
"""

import concurrent.futures
import contextlib
import sys
import tempfile
from pathlib import Path

from large_site import format_path
from regressions.bucket.benchmark import measure_request_cost, run_load_generator
from regressions.support.cluster import BINARY, Cluster, write_files
from regressions.support.commands import run_checked

ARCHIVE_COUNT, PATHS_PER_ARCHIVE = 100, 100_000
TRAFFIC = ("--traffic", "small-files")


def create_sites(stack: contextlib.ExitStack, other_binary: Path) -> dict[str, Cluster]:
    binaries = {
        "other build": other_binary,
        "this build": BINARY,
        "this build, small catalog": BINARY,
    }
    sites = {
        name: stack.enter_context(Cluster(1, 1, ["workers=4"], binary=path))
        for name, path in binaries.items()
    }
    with (
        tempfile.TemporaryDirectory() as source,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        # The popular files are in /pool/0 to /pool/3, so each has 5,000 directories beside it.
        files = {
            format_path(index).split("/", 2)[2]: b"%d" % (index % 1000)
            for index in range(PATHS_PER_ARCHIVE)
        }
        write_files(source, files)

        def publish_archives(site: Cluster) -> None:
            for archive in range(ARCHIVE_COUNT):
                run_checked(
                    site,
                    "publish",
                    source,
                    "--prefix",
                    f"/pool/{archive}",
                    timeout=1500,
                )

        list(pool.map(publish_archives, list(sites.values())[:2]))
    with tempfile.TemporaryDirectory() as source:
        run_load_generator("site", source, *TRAFFIC)
        for site in sites.values():
            run_checked(site, "publish", source, timeout=1500)
    return sites


def print_request_costs(sites: dict[str, Cluster], rate: int, seed: int) -> None:
    arguments = (
        *TRAFFIC,
        "--rate",
        rate,
        "--duration",
        "10s",
        "--seed",
        seed,
        "--threads",
        3,
    )
    with concurrent.futures.ThreadPoolExecutor() as pool:
        costs = pool.map(
            lambda site: measure_request_cost(site, *arguments), sites.values()
        )
    print(
        f"{rate}/s, µs for a request:",
        {name: round(cost, 1) for name, cost in zip(sites, costs)},
        flush=True,
    )


if __name__ == "__main__":
    with contextlib.ExitStack() as exit_stack:
        clusters = create_sites(exit_stack, Path(sys.argv[1]).resolve())
        # The first round warms the caches.
        for round_seed, request_rate in enumerate([5000, *[1000, 5000] * 3]):
            print_request_costs(clusters, request_rate, round_seed)
