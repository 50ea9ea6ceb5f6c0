"""PUB-33: a paused `export --update` reverts the tree that a later one has written.

Trigger: the first command is paused after it has read the current generation, and before it locks the directory.
Expected: the tree has the later generation, or the first command fails. Got: exit 0, and the earlier content.
--control resumes the first command before the publish.
"""

import signal
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("W760")
def test_paused_export_reverts_later_update(cluster, tmp_path):
    tree, trace_path = tmp_path / "tree", tmp_path / "trace"
    cluster.publish_files({"index": b"old"})
    trace_path.touch()
    # The first fsync is that of the directory.
    tracer = ["strace", "-D", "-o", trace_path, "-e", "trace=fsync", "-e", "inject=fsync:signal=STOP:when=1"]
    command = [cluster.program, "export", "--config", cluster.admin_config, tree, "--update"]
    first_export = subprocess.Popen([*tracer, *command], env=cluster.environment)
    require_condition(wait_until(lambda: "stopped by" in trace_path.read_text(), 60), "the export was not paused")
    if IS_CONTROL:
        first_export.send_signal(signal.SIGCONT)
        first_export.wait(60)
    cluster.publish_files({"index": b"later"})
    run_checked(cluster, "export", tree, "--update")
    first_export.send_signal(signal.SIGCONT)
    first_export.wait(60)
    assert (tree / "index").read_bytes() == b"later"
