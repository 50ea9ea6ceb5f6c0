"""W71's refusal must not apply to a directory's URL that never was a file.

Trigger: `wget -c` and `wget -m -c` fetch a URL that redirects to a directory, first without and then with a partial file.
Expected: the first run exits with 0, and the second gets the redirect too.
"""

import pytest

from regressions.support.cluster import write_files
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program


@pytest.mark.bug("W71")
def test_wget_continues_directory(cluster):
    cluster.publish_files({"pool/package": b"package", "former/package": b"package"})
    apply_settings(cluster, '[[location]]\nprefix = "/former"\nredirect = "/pool"\n')
    outcomes = []
    for name in "pool", "former":
        for options in "-c", "-mc":
            output_directory = cluster.directory / f"{name}{options}"
            command = ["wget", options, "-nH", "--no-proxy", "--ca-certificate", cluster.ca_certificate]
            command += [f"https://localhost:{cluster.edges[0]['port']}/{name}"]
            exit_code = run_program(*command, "-P", output_directory / "first").returncode
            write_files(output_directory, {name: b"<"})
            outcomes.append((exit_code, "Location: /pool/" in run_program(*command, "-P", output_directory).output))
    assert set(outcomes) == {(0, True)}, f"exit codes, and whether the second run was redirected: {outcomes}"
