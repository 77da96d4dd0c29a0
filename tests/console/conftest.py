from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.console.support import Site


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    made = Site(tmp_path)
    yield made
    made.ledger.close()
