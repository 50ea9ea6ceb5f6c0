"""Runs one scenario, and exits with 1 if it violates a promise."""

import argparse
import sys
from pathlib import Path
from typing import Any

from promises import archives, change_lists, controls, faults, upgrades
from promises.history import History
from promises.site import Site
from regressions.support.bucket import S3Server

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument(
    "scenario",
    choices=["faults", "edges-first", "origins-first", "direct-upgrades", "change-lists", "archives", "controls"],
)
parser.add_argument("--output-directory", type=Path, required=True)
parser.add_argument("--releases", type=Path, required=True, help="directory with splitkey-0.1.0 to splitkey-0.5.0")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--faults", type=int, default=20)
parser.add_argument("--steps", type=int, default=200, help="of change-lists and archives")
parser.add_argument("--bucket", action="store_true")
parser.add_argument("--regions", action="store_true")
parser.add_argument("--restored", action="store_true", help="restore the site before the faults")
options = parser.parse_args()
releases = [options.releases.resolve() / f"splitkey-0.{minor_version}.0" for minor_version in range(1, 6)]
history = History(options.output_directory)


def run_scenario(server: S3Server) -> None:
    def create_site(**shape: Any) -> Site:
        return Site(server, history, options.output_directory, options.bucket, options.regions, **shape)

    match options.scenario:
        case "direct-upgrades":
            for minor_version, binary in enumerate(releases, 1):
                with create_site(binary=binary) as site:
                    upgrades.check_direct_upgrade(site, history, minor_version)
        case "edges-first" | "origins-first":
            with create_site(binary=releases[-1], origin_settings=upgrades.ORIGIN_SETTINGS) as site:
                upgrades.check_rolling_upgrade(
                    site, history, options.seed, releases[-1], options.scenario == "edges-first"
                )
        case "faults":
            with create_site(origin_settings=faults.ORIGIN_SETTINGS) as site:
                if options.restored:
                    faults.restore_own_backup(site, options.bucket)
                faults.check_under_faults(site, history, options.seed, options.bucket, options.faults)
        case "change-lists":
            with create_site() as site:
                change_lists.check_change_lists(site, history, options.seed, options.steps)
        case "archives":
            with create_site(origin_settings=archives.ORIGIN_SETTINGS) as site:
                archives.check_archives(site, history, options.seed, options.steps)
        case "controls":
            with create_site(origin_settings=["access_log.statistics=true"]) as site:
                controls.check_controls(site, history)


try:
    with S3Server() as s3_server:
        run_scenario(s3_server)
finally:
    has_passed = history.print_verdict()
sys.exit(not has_passed)
