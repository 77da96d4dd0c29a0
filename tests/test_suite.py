"""The suite keeps its own rules, which CONTRIBUTING.md gives."""

import ast
import importlib
import itertools
import re
from pathlib import Path

import pytest
from hypothesis import given, settings, strategies

from tests.tiers import dealt

TESTS = Path(__file__).parent
MODULES = sorted(path for path in TESTS.rglob("*.py") if "node_modules" not in path.parts)


def test_no_module_imports_a_test_file():
    imports = [
        f"{path.relative_to(TESTS)}: {ast.unparse(node)}"
        for path in MODULES
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Import | ast.ImportFrom) and re.search(r"\btest_", ast.unparse(node))
    ]
    assert imports == []


def test_dealing_keeps_every_test_once():
    for slow, rest, workers in itertools.product(range(20), range(20), range(1, 8)):
        order = dealt([*range(slow)], [*range(slow, slow + rest)], workers)
        assert sorted(order) == [*range(slow + rest)]


def test_each_worker_begins_with_its_share_of_the_slow_tests():
    assert "".join(dealt([*"ABCD"], [*"uvwxyz"], 3)) == "Cuv" + "Bwx" + "ADyz"


def test_hypothesis_draws_alike_whatever_an_earlier_test_has_imported(tmp_path, monkeypatch):
    def draws():
        drawn = []
        settings(max_examples=500)(given(strategies.integers())(lambda n: drawn.append(n)))()
        return drawn

    before = draws()
    (tmp_path / "imported_late.py").write_text(f"NUMBERS = {[*range(-(10**6), 10**6, 10**4 + 1)]}")
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("imported_late")
    assert draws() == before


@pytest.fixture
def run(pytester, monkeypatch):
    """Returns a function that runs pytest, with the suite's plugin, on one file's text."""
    monkeypatch.setenv("PYTHONPATH", str(TESTS.parent))

    def run(text, *options):
        pytester.makepyfile(f"import pytest, subprocess\n{text}")
        return pytester.runpytest_subprocess("-p", "tests.tiers", *options)

    return run


@pytest.mark.processes
@pytest.mark.parametrize("arguments", ["strict=True", "raises=OSError"])
def test_an_xfail_that_could_hide_another_failure_or_a_fix_is_refused(run, arguments):
    result = run(f"@pytest.mark.xfail({arguments}, reason='why')\ndef test_it(): raise OSError", "-n1")
    assert result.ret != 0 and "an xfail needs" in result.stdout.str()


@pytest.mark.processes
def test_the_quick_tier_runs_first_cases_and_fails_a_test_that_starts_a_process_unmarked(run):
    text = """
@pytest.mark.parametrize("case", [1, 2])
def test_cases(case): assert case == 1
@pytest.mark.slow
def test_slow(): assert False
@pytest.mark.processes
def test_marked(): assert False
def test_unmarked(): subprocess.run("true")
"""
    result = run(text, "--quick")
    result.assert_outcomes(passed=1, failed=1, deselected=3)
    assert "needs @pytest.mark.processes" in result.stdout.str()
    assert "needs @pytest.mark.processes" in run(text, "-k", "unmarked").stdout.str()
