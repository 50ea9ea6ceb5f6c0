"""PUB-3: `--if-generation N` exits with 0 although a command below its prefix was confirmed after N.

Trigger: a publish without `--delete` finds nothing to change, and `remove` withdraws another path below its prefix
during its scan. A job that passes each result's number to its next run then undoes that removal.
Expected: exit 3, because such a command compares its whole prefix. Got: exit 0, with a number after the removal's.
--control gives the publish one change.
"""

import json
import signal

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, start_command, write_files
from regressions.support.commands import run_checked
from regressions.support.processes import pause_while_reading


@pytest.mark.bug("B608")
def test_unchanged_publish_passes_failed_condition(cluster, tmp_path):
    source, changes = tmp_path / "source", tmp_path / "changes"
    write_files(source, {"image": bytes(256 * MIB), "bad.deb": b"bad"})
    result = run_checked(cluster, "publish", source, "--prefix", "/debian", "--json")
    generation = json.loads(result.stdout)["generation"]
    write_files(source, {"index": b"index"})
    changes.write_text("image\nindex\n" if IS_CONTROL else "image\n")

    options = ["--prefix", "/debian", "--files-from", changes, "--if-generation", generation]
    publish = start_command(cluster, "publish", source, *options)
    pause_while_reading(publish, source / "image")
    removal = json.loads(run_checked(cluster, "remove", "/debian/bad.deb", "--json").stdout)
    require_condition(removal["generation"] == generation + 1, "the publish has committed before the removal")
    publish.send_signal(signal.SIGCONT)
    output = publish.communicate(timeout=60)[0]
    assert publish.returncode == 3, f"generation {generation + 1} removed /debian/bad.deb, and then: {output}"
