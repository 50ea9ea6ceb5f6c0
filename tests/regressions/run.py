"""Runs the cases in cases/ as root, each in its own network, mount and PID namespaces. See README.md."""

import argparse
import collections
import dataclasses
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
IMPORT_PATH = ":".join(sorted({str(path.parent) for path in DIRECTORY.rglob("*.py")}))
# aria2 and axel resolve no IPv4 name on a host whose only address is 127.0.0.1.
SETUP_SCRIPT = 'ip link set lo up && ip address add 127.0.0.2/8 dev lo && "$@"; exit $?'
NAMESPACE_COMMAND = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
TIMEOUT_SECONDS = 900
# The outcome for an expectation, the prefix of a script's verdict, and its exit status. Any other is "failed".
OUTCOMES = {
    ("pass", "PASS:", 0): "passed",
    ("xfail", "FAIL:", 1): "failed as expected",
    ("xfail", "PASS:", 0): "passed unexpectedly",
}


@dataclasses.dataclass(frozen=True)
class Case:
    bug_id: str
    expectation: str
    command: tuple[str, ...]


def list_cases(selector: str) -> list[Case]:
    """Returns the cases of the bug or section that `selector` names, or all of them."""
    cases = []
    for path in sorted(DIRECTORY.glob("cases/*.txt")):
        bug_id = path.stem.upper()
        if selector.upper() in ("ALL", bug_id[0], bug_id):
            for expectation, *command in filter(None, map(str.split, path.read_text().splitlines())):
                if expectation not in ("pass", "xfail") or not command:
                    sys.exit(f"{path}: expected `pass` or `xfail` and a script, got {[expectation, *command]}")
                cases.append(Case(bug_id, expectation, tuple(command)))
    return cases or sys.exit(f"no case matches {selector!r}")


def run_case(case: Case) -> str:
    """Runs `case`, prints its outcome and returns it."""
    script, *arguments = case.command
    command = [
        # Linux shares the CPU between sessions, and each node has one. In the caller's, a script's proxies would starve.
        "setsid",
        "--wait",
        "timeout",
        "--kill-after=10",
        str(TIMEOUT_SECONDS),
        sys.executable,
        "-u",
        str(DIRECTORY / script),
        *arguments,
    ]
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="") as directory:
        os.chmod(directory, 0o1777)  # Some clients drop root.
        result = subprocess.run(
            [*NAMESPACE_COMMAND, "bash", "-c", SETUP_SCRIPT, "-", *command],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env={**os.environ, "TMPDIR": directory, "PYTHONPATH": IMPORT_PATH, "PYTHONDONTWRITEBYTECODE": "1"},
            check=False,
        )
    lines = result.stdout.decode(errors="replace").splitlines()
    verdict = next((line for line in reversed(lines) if line.startswith(("PASS:", "FAIL:"))), "no verdict")
    outcome = OUTCOMES.get((case.expectation, verdict[:5], result.returncode), "failed")
    duration = time.monotonic() - start_time
    report = [f"{outcome}: {case.bug_id} {' '.join(case.command)} ({duration:.0f} s) {verdict[:200]}"]
    if outcome == "failed":
        report += [f"    {line[:400]}" for line in lines[-40:]]
    print("\n".join(report) + "\n", end="", flush=True)
    return outcome


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("selectors", nargs="*", default=["all"], help="sections (L) or bugs (L1); the default is all")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and expect a pass")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    options = parser.parse_args()
    cases = [case for selector in options.selectors for case in list_cases(selector)]
    if options.control:
        cases = [Case(case.bug_id, "pass", (*case.command, "--control")) for case in cases]
    with ThreadPoolExecutor(options.jobs) as executor:
        counts = collections.Counter(executor.map(run_case, cases))
    print(f"{counts['failed as expected']} failed as expected, {counts['passed unexpectedly']} passed unexpectedly")
    print(f"{counts['passed']} passed, {counts['failed']} failed")
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
