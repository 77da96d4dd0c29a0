"""A coordinator's TOML file. Read it with `transport.config.load_config`."""

from typing import Any

import msgspec

from hushgrid.ledger.location import LedgerConfig
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.transport.config import NodeConfig

HEALTH_FILE = "health.json"


class CoordinatorConfig(NodeConfig, frozen=True, kw_only=True):
    role = "coordinator"

    ledger: LedgerConfig
    tuning: Tuning = msgspec.field(default_factory=Tuning)
    http: dict[str, Any] | None = None
    """The console's settings. The console is another process, and reads them for itself."""
