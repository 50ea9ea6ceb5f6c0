"""ARC-2, ARC-3: `remove` of a large directory and one file fails in a busy archive, despite its claim.

The directory's files make the catalog widen all of the command's changed paths to one depth, so the single file's
directory stands for it. The claim has only the two named paths, and does not stop the publishes that then conflict.
`--list` removes the same paths with `publish --remove-from`.
"""

import itertools
import threading

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import write_files
from regressions.support.consensus import ConsensusCluster

FILE_COUNT, PUBLISH_INTERVAL = 50_000, 0.1
SETTINGS = ["concentrate_load=true", "admission.uplink_megabits_per_second=2500"]


@pytest.mark.bug("H702")
@pytest.mark.bug("H702", "--list")
def test_widened_footprint_exceeds_claim():
    with ConsensusCluster(origin_count=3, origin_settings=SETTINGS) as cluster:
        source, is_stopping, exit_codes = cluster.directory / "source", threading.Event(), []

        def publish_list(option, names, *arguments):
            list_path = cluster.directory / f"list-{threading.get_ident()}"
            list_path.write_text("".join(f"{name}\n" for name in names))
            return cluster.run_command("publish", source, "--prefix", "/repo", option, list_path, *arguments)

        def add_files():
            for index in itertools.count():
                write_files(source, {f"current/new-{index}.deb": b"%d" % index})
                exit_codes.append(publish_list("--files-from", [f"current/new-{index}.deb"]).returncode)
                if is_stopping.wait(PUBLISH_INTERVAL):
                    return

        names = [*(f"old/{index}.deb" for index in range(FILE_COUNT)), "current/bad.deb", "current/good.deb"]
        write_files(source, dict.fromkeys(names, b"content"))
        result = cluster.run_command("publish", source, "--prefix", "/repo")
        require_condition(result.returncode == 0, result.output)
        (job := threading.Thread(target=add_files, daemon=True)).start()
        # The control run removes the same paths with two commands.
        for paths in [["old"], ["current/bad.deb"]] if IS_CONTROL else [["old", "current/bad.deb"]]:
            if "--list" in ARGUMENTS:
                result = publish_list("--remove-from", paths, f"--max-delete={FILE_COUNT + 1}")
            else:
                result = cluster.run_command("remove", *(f"/repo/{path}" for path in paths))
            log_line(f"exit code {result.returncode} after {result.duration} s: {result.output[-200:]}")
            if result.returncode:
                break
        is_stopping.set()
        job.join()
        require_condition(set(exit_codes) == {0}, f"the job's exit codes are {set(exit_codes)}")
        assert result.returncode == 0, result.output
