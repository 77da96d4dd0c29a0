"""Every page can be found, and whatever the pages and the code point at exists."""

import argparse
import re
from pathlib import Path

import pytest

from hushgrid.cli.main import COMMANDS, module_of

ROOT = Path(__file__).resolve().parents[1]
README = ROOT / "README.md"
MANUAL = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])
GUIDES = [ROOT / "benchmarks/README.md", *sorted(ROOT.glob("tools/*/*.md"))]
JOURNAL = sorted(ROOT.glob("journal/**/*.md"))
PAGES = [*MANUAL, *GUIDES, *JOURNAL]
MENTION = re.compile(r"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?")
BUILT = re.compile(r"__pycache__|node_modules|\.egg-info|\.so$")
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


def links(page: Path) -> list[str]:
    return re.findall(r"\]\((?!\w+:)([^)\s]+)\)", page.read_text())


def target_of(link: str, page: Path) -> Path:
    name = link.partition("#")[0]
    return (page.parent / name).resolve() if name else page


def resolves(link: str, page: Path) -> bool:
    target, anchor = target_of(link, page), link.partition("#")[2]
    return target.exists() and (not anchor or anchor in anchors(target))


def linked_from(page: Path) -> set[Path]:
    return {target_of(link, page) for link in links(page)}


@each_page
def test_relative_links_resolve(page):
    assert [link for link in links(page) if not resolves(link, page)] == []


def test_every_page_of_the_manual_can_be_reached_from_the_readme():
    unreached, reached = set(MANUAL) - {README}, [README]
    while reached:
        found = unreached & linked_from(reached.pop())
        unreached -= found
        reached += found
    assert not unreached


@pytest.mark.parametrize("folder", ["design", "bugs"])
def test_every_entry_of_the_journal_is_in_its_folders_index(folder):
    index = ROOT / "journal" / folder / "README.md"
    assert set(index.parent.glob("*.md")) - {index} - linked_from(index) == set()


@pytest.mark.parametrize("folder", ["src", "deploy", "tools", "benchmarks"])
def test_the_pages_and_headings_that_the_code_mentions_exist(folder):
    mentions = [
        (str(file.relative_to(ROOT)), link)
        for file in (ROOT / folder).rglob("*")
        if file.is_file() and not BUILT.search(str(file.relative_to(ROOT)))
        for link in MENTION.findall(file.read_text(errors="replace"))
    ]
    assert mentions
    assert [(file, link) for file, link in mentions if not resolves(link, README)] == []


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
