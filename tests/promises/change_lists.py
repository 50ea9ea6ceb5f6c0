"""Random changes reach the site as rsync's lists. A full publish must then find nothing, and exports must agree."""

import random
import subprocess

from promises.history import History
from promises.site import Site
from regressions.support.random_trees import RSYNC_OPTIONS, change_tree, describe_tree, remove_path


def check_change_lists(site: Site, history: History, seed: int, step_count: int) -> None:
    generator = random.Random(seed)
    upstream, source, updated, exported = (site.directory / name for name in ("up", "source", "updated", "exported"))
    options, changes = ["--max-delete=10000"], site.output_directory / "changes.txt"
    (upstream / "random").mkdir(parents=True)
    (upstream / "kept").write_text("kept")
    for step in range(step_count):
        changes.write_bytes(b"")
        # The list of a failed run stays for the next.
        for run in range(generator.choice([1, 1, 2, 3])):
            for index in range(generator.randrange(1, 6)):
                change_tree(upstream / "random", generator, 100 * step + 10 * run + index)
            command = ["rsync", "-aH", "--force", "-i", *generator.choice(RSYNC_OPTIONS), f"{upstream}/", source]
            with changes.open("ab") as output:
                output.write(b"# begin\n" + subprocess.check_output(command) + b"# end\n")
        result = site.run_command("publish", source, "--prefix=/listed", "--itemized-from", changes, *options)
        description = f"step {step}: {changes.read_text()!r}: {result.output!r}"
        history.record_event(f"--itemized-from exited with {result.returncode}", description=description)
        site.run_checked("publish", source, "--prefix=/scanned", "--delete", *options)
        if result.returncode:
            site.run_checked("publish", source, "--prefix=/listed", "--delete", *options)
        site.run_checked("export", updated, "--prefix=/listed", "--update")
        remove_path(exported)
        site.run_checked("export", exported, "--prefix=/scanned")
        actual, expected = describe_tree(updated), describe_tree(exported)
        differences = {name: (actual.get(name), expected.get(name)) for name, _ in actual.items() ^ expected.items()}
        history.check_condition(not differences, "change lists", f"{differences}: {description}")
        if differences:
            site.run_checked("publish", source, "--prefix=/listed", "--delete", *options)
