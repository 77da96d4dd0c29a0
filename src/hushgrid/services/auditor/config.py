"""An auditor's TOML file. Read it with `transport.config.load_config`."""

from pathlib import Path
from typing import Any

from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.ledger.location import LedgerConfig
from hushgrid.transport.config import NodeConfig


class AuditorConfig(NodeConfig, frozen=True, kw_only=True):
    role = "auditor"

    log: LedgerConfig
    """Replicas share one. It must not be a store that the operator holds."""
    http: dict[str, Any] | None = None
    """The settings of the console at which members read the log. It is another process."""
    # Gains: a forecast from true prices, which the operator can't tilt (not measured by itself). Off because
    # the board must keep the file up to date. Turn it on where day-ahead prices are published. See
    # journal/planning.md.
    day_ahead: Path | None = None
    """A CSV file of wholesale prices, for the forecast."""

    def differences_from(self, chain: ChainListing) -> list[str]:
        return chain.wrong_in_timetable(self.timetable) + chain.wrong_in_log(self.log.place)
