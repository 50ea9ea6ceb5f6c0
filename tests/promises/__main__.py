"""Runs one scenario, and exits with 1 if it violates a promise."""

import argparse
import sys
from pathlib import Path

from promises import change_lists, faults, upgrades
from promises.history import History
from promises.site import Site
from regressions.support.bucket import S3Server

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("scenario", choices=["faults", "edges-first", "origins-first", "direct-upgrades", "change-lists"])
parser.add_argument("--output-directory", type=Path, required=True)
parser.add_argument("--releases", type=Path, required=True, help="directory with splitkey-0.1.0 to splitkey-0.4.0")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--faults", type=int, default=20)
parser.add_argument("--steps", type=int, default=400)
parser.add_argument("--bucket", action="store_true")
parser.add_argument("--regions", action="store_true")
parser.add_argument("--restored", action="store_true", help="restore the site before the faults")
options = parser.parse_args()
releases = [options.releases.resolve() / f"splitkey-0.{minor_version}.0" for minor_version in range(1, 5)]
history = History(options.output_directory)


def run_scenario(server: S3Server) -> None:
    if options.scenario == "direct-upgrades":
        upgrades.check_direct_upgrade(server, history, options.output_directory, releases[:3])
        return
    shapes = {"faults": {"origin_settings": faults.ORIGIN_SETTINGS}, "change-lists": {}}
    shape = shapes.get(options.scenario, {"binary": releases[3]})
    with Site(server, options.output_directory, options.bucket, options.regions, **shape) as site:
        if options.scenario == "faults":
            if options.restored:
                faults.restore_own_backup(site, options.bucket)
            faults.check_under_faults(site, history, options.seed, options.bucket, options.faults)
        elif options.scenario == "change-lists":
            change_lists.check_change_lists(site, history, options.seed, options.steps)
        else:
            upgrades.check_rolling_upgrade(site, history, options.seed, releases[3], options.scenario == "edges-first")
        history.check_condition(not site.list_panics(), "recovery", str(site.list_panics()))


try:
    with S3Server() as s3_server:
        run_scenario(s3_server)
finally:
    has_passed = history.print_verdict()
sys.exit(not has_passed)
