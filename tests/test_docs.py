"""The pages point only at things that exist: files, headings, commands and their flags."""

import argparse
import re
from pathlib import Path

import pytest

from hushgrid.cli.main import COMMANDS, module_of

ROOT = Path(__file__).parents[1]
MANUAL = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])
PAGES = [*MANUAL, *sorted(ROOT.glob("journal/*.md"))]
each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.+)$", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def flags(parser: argparse.ArgumentParser) -> set[str]:
    found = set()
    for action in parser._actions:
        found.update(action.option_strings)
        if isinstance(action, argparse._SubParsersAction):
            found.update(*map(flags, action.choices.values()))
    return found


@each_page
def test_relative_links_resolve(page):
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", page.read_text()):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        assert target.exists(), link
        assert not anchor or anchor in anchors(target), link


@each_page
def test_quoted_commands_and_their_flags_exist(page):
    for name, rest in re.findall(
        r"(?:^    |`|bin/)hushgrid ([a-z][a-z-]*)([^`#\n]*)", page.read_text(), re.MULTILINE
    ):
        assert name in COMMANDS
        parser = argparse.ArgumentParser()
        module_of(name).add_arguments(parser)
        assert set(re.findall(r"(?<!\S)--[a-z][a-z-]*", rest)) <= flags(parser), f"hushgrid {name}{rest}"


@pytest.mark.parametrize("page", MANUAL, ids=lambda page: page.name)
def test_quoted_benchmarks_and_tests_exist(page):
    """The journal is history, so it may name those that have gone."""
    text = page.read_text()
    for path in re.findall(r"(?<![\w/.])(?:benchmarks|tests|deploy)/[\w/.@-]*[\w/]", text):
        assert (ROOT / path).exists(), path
    for module in re.findall(r"-m (benchmarks[\w.]*\w)", text):
        path = ROOT / module.replace(".", "/")
        assert path.with_suffix(".py").exists() or (path / "__main__.py").exists(), module
