"""What the files in deploy/ repeat from elsewhere. every_role.py runs them."""

import re
import tomllib

import yaml

from hushgrid.system.release import RELEASE
from tests.deploy.support import ADD_ON, ROOT


def test_the_add_on_and_the_changelog_have_this_releases_number():
    assert yaml.safe_load((ROOT / ADD_ON / "config.yaml").read_text())["version"] == RELEASE
    assert re.search(r"^## (.*)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)[1] == RELEASE


def test_the_broker_extra_names_the_server_whose_hashes_are_pinned():
    extras = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["optional-dependencies"]
    assert f"\n{extras['broker'][-1]} " in (ROOT / "requirements-broker.txt").read_text()
