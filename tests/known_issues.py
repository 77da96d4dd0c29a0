"""Writes both lists of known issues, from `known_issues.toml` and the suite's expected failures.

    python -m tests.known_issues [--check]

An issue names the reasons of its xfail marks. So a new mark needs an issue, and a fix that deletes a mark
must delete or reword its issue.
"""

import ast
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec

ROOT = Path(__file__).resolve().parents[1]
SOURCE, README, RARE = ROOT / "tests/known_issues.toml", ROOT / "README.md", ROOT / "docs/known-issues.md"

_TABLES = re.compile(r"(?<=<!-- From tests/known_issues.toml -->\n).*(?=<!-- End -->)", re.DOTALL)
_LINK = re.compile(r"(?<=\]\()(?!\w+:)")
_MARKERS = ("xfail", "still_open")


class Issue(msgspec.Struct, forbid_unknown_fields=True):
    symptom: str
    cause: str
    remedy: str
    ordinary: bool = False
    """Plain use or one ordinary fault can cause it."""
    marks: list[str] = []
    """The reasons of its expected failures."""


Issues = dict[str, list[Issue]]
"""By heading."""
Marks = dict[str, list[Path]]
"""By reason, the files that have such a mark."""


def read_issues() -> Issues:
    return msgspec.toml.decode(SOURCE.read_bytes(), type=Issues)


def read_marks() -> Marks:
    marks = defaultdict(list)
    for path in sorted(ROOT.glob("tests/**/test_*.py")):
        if any(marker in (text := path.read_text()) for marker in _MARKERS):
            for reason in {*_reasons(ast.parse(text))}:
                marks[reason].append(path.relative_to(ROOT))
    return dict(marks)


def _reasons(module: ast.AST) -> Iterator[str]:
    for call in ast.walk(module):
        if isinstance(call, ast.Call) and ast.unparse(call.func).endswith(_MARKERS):
            given = [each.value for each in call.keywords if each.arg == "reason"] or call.args
            yield from (each.value for each in given if isinstance(each, ast.Constant))


def disagreements(issues: Issues, marks: Marks) -> list[str]:
    listed = {reason for some in issues.values() for issue in some for reason in issue.marks}
    unlisted = [f"no issue lists the xfail {each!r} of {marks[each][0]}" for each in marks.keys() - listed]
    gone = [f"no xfail has the reason {each!r}. Is its issue fixed?" for each in listed - marks.keys()]
    return sorted(unlisted + gone)


def pages(issues: Issues, marks: Marks) -> dict[Path, str]:
    """Returns what each should hold."""
    ordinary = "".join(_tables(issues, marks, ordinary=True, heading="###"))
    rare = _LINK.sub("../", "".join(_tables(issues, marks, ordinary=False, heading="##")))
    return {
        page: _TABLES.sub(lambda _, tables=tables: f"{tables}\n", page.read_text())
        for page, tables in ((README, ordinary), (RARE, rare.replace("](../docs/", "](")))
    }


def _tables(issues: Issues, marks: Marks, ordinary: bool, heading: str) -> Iterator[str]:
    for title, some in issues.items():
        if rows := [_row(issue, marks) for issue in some if issue.ordinary == ordinary]:
            yield f"\n{heading} {title}\n\n"
            yield "| what you see | when | what to do | test |\n|---|---|---|---|\n"
            yield from rows


def _row(issue: Issue, marks: Marks) -> str:
    files = sorted({path for reason in issue.marks for path in marks[reason]})
    tests = ", ".join(f"[{path.stem.removeprefix('test_')}]({path})" for path in files)
    return f"| {issue.symptom} | {issue.cause} | {issue.remedy} | {tests or 'none'} |\n"


def main(only_checks: bool) -> str | None:
    issues, marks = read_issues(), read_marks()
    if found := disagreements(issues, marks):
        return "\n".join([*found, "Mend tests/known_issues.toml, and run `make known-issues`."])
    for page, text in pages(issues, marks).items():
        if only_checks and page.read_text() != text:
            return (
                f"{page.name} differs from tests/known_issues.toml. Edit that, and run `make known-issues`."
            )
        if not only_checks:
            page.write_text(text)
    return None


if __name__ == "__main__":
    sys.exit(main(only_checks="--check" in sys.argv))
