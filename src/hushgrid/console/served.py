"""The two nodes that can have a console: a coordinator shows the market, and an auditor its log."""

from pathlib import Path
from typing import Any

import msgspec

from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.system.config import load_table
from hushgrid.transport.config import load_config


class _Either(msgspec.Struct):
    log: Any = None
    """Only an auditor's config has it."""


def load_served_config(path: Path) -> CoordinatorConfig | AuditorConfig:
    if load_table(path, _Either).log is None:
        return load_config(path, CoordinatorConfig)
    return load_config(path, AuditorConfig)
