"""PUB-14: a confirmed `takedown` withdraws the file's replacement, and leaves the content that it has asked about public.

While the command waits at its prompt, a publish replaces the named file with a corrected one, and a second administrator
takes down an unrelated file. Any two takedowns conflict, so after the answer the first looks its path up again.

Expected: the copy that the prompt has named gets 404 and the corrected file 200, or the command fails.
The control has no second takedown.
"""

import os
import pty
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response_status


@pytest.mark.bug("W725")
def test_repeated_takedown_withdraws_replacement(cluster):
    cluster.publish_files({"tool.tar": b"malware", "old/tool-1.0.tar": b"malware", "unrelated": b"unrelated"})
    terminal, standard_input = pty.openpty()
    process = subprocess.Popen(
        [cluster.program, "takedown", "--config", cluster.admin_config, "/tool.tar"],
        stdin=standard_input,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=cluster.environment,
    )
    cluster.children.append(process)
    prompt = b""
    while b"[y/N]" not in prompt and (data := process.stdout.read1()):
        prompt += data
    require_condition(b"/old/tool-1.0.tar" in prompt, prompt)

    cluster.publish_files({"tool.tar": b"corrected"})
    if not IS_CONTROL:
        run_checked(cluster, "takedown", "/unrelated")
    os.write(terminal, b"y\n")
    log_line((prompt + process.communicate(timeout=60)[0]).decode(), f"exit code {process.returncode}")

    statuses = {path: get_response_status(cluster, path) for path in ("/tool.tar", "/old/tool-1.0.tar")}
    expected = {"/tool.tar": 200, "/old/tool-1.0.tar": 404 if process.returncode == 0 else 200}
    assert statuses == expected
