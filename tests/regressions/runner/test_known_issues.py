"""The README's known issues and the tests that are expected to fail name the same bugs."""

import ast
import re
from pathlib import Path

CASE_DIRECTORY = Path(__file__).parents[1]
REPOSITORY = CASE_DIRECTORY.parents[1]
BUG_ID = r"[LWXHBU]\d+"
# The `should_panic` tests whose panic is the product's correct behaviour.
INTENDED_PANIC_TESTS = {"reservation_cannot_reach_later_sequence_numbers"}
RUST_TEST = re.compile(r"(?P<prelude>(?:^ *(?:///|#\[).*\n)+) *(?:async )?fn (?P<name>\w+)", re.MULTILINE)


def list_open_case_ids():
    for path in CASE_DIRECTORY.rglob("test_*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            is_marker = isinstance(node, ast.Call) and ast.unparse(node.func) == "pytest.mark.bug"
            if is_marker and "xfail=True" in map(ast.unparse, node.keywords):
                yield ast.literal_eval(node.args[0])


def list_open_rust_test_ids():
    for path in (path for name in ("crates", "tests", "tools") for path in (REPOSITORY / name).rglob("*.rs")):
        text = path.read_text()
        tests = [test for test in RUST_TEST.finditer(text) if "#[should_panic" in test["prelude"]]
        assert len(tests) == text.count("#[should_panic"), f"{path} has a `should_panic` that RUST_TEST does not match"
        for test in tests:
            if test["name"] not in INTENDED_PANIC_TESTS:
                comment = re.search(rf"/// An expected failure\b.*?\b({BUG_ID})\b", test["prelude"])
                assert comment, f"{test['name']} in {path} lacks the comment `/// An expected failure: ID`"
                yield comment[1]


def read_known_issues():
    """Returns the text of each line of the README's last section by its bug ID."""
    section = (REPOSITORY / "README.md").read_text().split("\n## Known issues\n")[1]
    lines = re.findall(rf"^- ({BUG_ID}): (.*)$", section, re.MULTILINE)
    assert len(dict(lines)) == section.count("\n- "), "each line must start with a bug ID of its own"
    return dict(lines)


def test_known_issues_match_expected_failures():
    tested_ids = {bug_id for bug_id, text in read_known_issues().items() if not text.endswith(" No test.")}
    assert tested_ids == {*list_open_case_ids(), *list_open_rust_test_ids()}


def test_known_issues_have_journal_files():
    journal_ids = {path.name.split("-")[0].upper() for path in (REPOSITORY / "journal/bugs").iterdir()}
    assert read_known_issues().keys() - journal_ids == set()
