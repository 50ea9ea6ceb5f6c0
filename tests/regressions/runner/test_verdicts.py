"""The runner's own rules: which outcomes of a case pass the run."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from regressions.support.case import ARGUMENTS_VARIABLE

# The markers' options, the test's body, and the expected outcome.
CASES = {
    "fixed": ("", "assert True", "PASSED"),
    "regressed": ("", "assert False", "FAILED"),
    "skipped": ("", "pytest.skip()", "FAILED"),
    "exited": ("", "raise SystemExit(0)", "FAILED"),
    "arguments": ("'a b', '-c'", "assert ARGUMENTS == ['a b', '-c']", "PASSED"),
    "open": ("xfail=True", "assert False", "XFAIL"),
    "open_with_fail": ("xfail=True", "pytest.fail('wrong')", "XFAIL"),
    "open_but_fixed": ("xfail=True", "assert True", "FAILED"),
    "open_but_missed_once": ("xfail=True", "assert is_first_run('open')", "XFAIL"),
    "regressed_once": ("", "assert not is_first_run('regressed')", "FAILED"),
    "open_race_passed": ("xfail=True, strict=False", "assert True", "XPASS"),
    "open_crashed": ("xfail=True, strict=False", "raise OSError", "FAILED"),
    "open_without_precondition": ("xfail=True", "require_condition(False, 'setup')", "FAILED"),
    "open_with_failed_helper": ("xfail=True", "run_text_program('false', check=True)", "FAILED"),
}
IMPORTS = """
import pytest
from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.programs import run_text_program
def is_first_run(name):
    with open(f"{__file__}.{name}", "a") as file:
        return file.write("x") == file.tell()
"""


def test_only_a_verdict_passes_or_fails_as_expected(tmp_path):
    source_directory, directory = Path(__file__).parents[1], tmp_path / "regressions"
    for name in ("runner", "support"):
        shutil.copytree(source_directory / name, directory / name)
    for name in ("__init__.py", "conftest.py", "pytest.ini"):
        shutil.copy(source_directory / name, directory)
    tests = (f"@pytest.mark.bug('B1', {case[0]})\ndef test_{name}():\n    {case[1]}\n" for name, case in CASES.items())
    (directory / "test_cases.py").write_text(IMPORTS + "".join(tests))
    environment = {name: value for name, value in os.environ.items() if name not in (ARGUMENTS_VARIABLE, "PYTHONPATH")}
    command = [sys.executable, "-m", "pytest", "--verbose", "--numprocesses=2", "regressions/test_cases.py"]
    output = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False).stdout
    outcomes = {name: outcome for outcome, name in re.findall(r"%\] (\w+) \S+::test_(\w+)\[", output)}
    assert outcomes == {name: case[2] for name, case in CASES.items()}, output
