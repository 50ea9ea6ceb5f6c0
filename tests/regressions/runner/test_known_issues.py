"""docs/known-issues.md and the cases that are expected to fail name the same bugs."""

import ast
import re
from pathlib import Path

CASE_DIRECTORY = Path(__file__).parents[1]
REPOSITORY = CASE_DIRECTORY.parents[1]


def list_open_case_ids():
    for path in CASE_DIRECTORY.rglob("test_*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            is_marker = isinstance(node, ast.Call) and ast.unparse(node.func) == "pytest.mark.bug"
            if is_marker and "xfail=True" in map(ast.unparse, node.keywords):
                yield ast.literal_eval(node.args[0])


def test_known_issues_match_open_cases():
    text = (REPOSITORY / "docs/known-issues.md").read_text()
    listed_ids = set(re.findall(r"\b[LWXHBU]\d+\b", text))
    # An ID with * has a test of another kind, which its line names.
    exempt_ids = set(re.findall(r"\b([LWXHBU]\d+)\*", text))
    assert listed_ids - exempt_ids == set(list_open_case_ids())
    journal_ids = {path.name.split("-")[0].upper() for path in (REPOSITORY / "journal/bugs").iterdir()}
    assert listed_ids <= journal_ids
