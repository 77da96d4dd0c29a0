"""The lists of known issues agree with the expected failures."""

from pathlib import Path

from tests.known_issues import RARE, README, Issue, disagreements, pages, read_issues, read_marks


def test_each_expected_failure_has_an_issue_and_no_issue_outlives_its_marks():
    assert disagreements(read_issues(), read_marks()) == []


def test_both_pages_are_up_to_date():
    for page, text in pages(read_issues(), read_marks()).items():
        assert page.read_text() == text, "run `make known-issues`"


def test_every_collected_mark_is_found_in_the_source(request):
    collected = {
        mark.kwargs["reason"] for item in request.session.items for mark in item.iter_markers("xfail")
    }
    assert collected <= read_marks().keys()


def test_a_new_mark_and_a_deleted_one_are_both_noticed():
    issues = {"Heading": [Issue("symptom", "cause", "remedy", marks=["deleted", "kept"])]}
    unlisted, gone = disagreements(issues, {"kept": [], "new": [Path("test_it.py")]})
    assert "'new' of test_it.py" in unlisted and "'deleted'" in gone


def test_each_issue_is_on_one_page_with_links_that_start_from_there():
    common = Issue("common", "[cause](docs/limits.md)", "remedy", ordinary=True)
    rare = Issue("rare", "[cause](docs/limits.md)", "remedy", marks=["why"])
    written = pages({"Heading": [common, rare]}, {"why": [Path("tests/test_it.py")]})
    assert "| common | [cause](docs/limits.md) | remedy | none |" in written[README]
    assert "| rare | [cause](limits.md) | remedy | [it](../tests/test_it.py) |" in written[RARE]
    assert "| rare |" not in written[README] and "| common |" not in written[RARE]
