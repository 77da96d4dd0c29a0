"""An auditor's TOML file. Read it with `transport.config.load_config`."""

from pathlib import Path
from typing import Annotated, Any

import msgspec

from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.ledger.location import LedgerConfig
from hushgrid.protocol.messages import MOST_WORKERS
from hushgrid.system.addresses import parse_address
from hushgrid.transport.config import NodeConfig

_Addresses = Annotated[tuple[str, ...], msgspec.Meta(max_length=MOST_WORKERS)]


class AuditorConfig(NodeConfig, frozen=True, kw_only=True):
    role = "auditor"

    log: LedgerConfig
    """Replicas share one. It must not be a store that the operator holds."""
    http: dict[str, Any] | None = None
    """The settings of the console at which members read the log. It is another process."""
    # Gains: a forecast from true prices, which the operator can't tilt (not measured by itself). Off because
    # the board must keep the file up to date. Turn it on where day-ahead prices are published. See
    # journal/design/planning.md.
    day_ahead: Path | None = None
    """A CSV file of wholesale prices, for the forecast."""
    workers: Annotated[int, msgspec.Meta(ge=0, le=MOST_WORKERS)] | _Addresses | None = None
    """How many processes to start for checking proofs, or else the addresses of workers on other machines.

    By default it is one for each 5,000 hosts, up to this machine's cores.
    """

    def __post_init__(self) -> None:
        super().__post_init__()
        if isinstance(self.workers, tuple):
            if len({*self.workers}) < len(self.workers):
                raise ValueError("`workers` has an address twice")
            for address in self.workers:
                try:
                    parse_address(address)
                except ValueError as error:
                    raise ValueError(f"`workers`: {error}") from error

    def differences_from(self, chain: ChainListing) -> list[str]:
        return chain.wrong_in_timetable(self.timetable) + chain.wrong_in_log(self.log.place)
