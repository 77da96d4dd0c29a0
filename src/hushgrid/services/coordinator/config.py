"""A coordinator's TOML file. Read it with `transport.config.load_config`."""

from pathlib import Path
from typing import Annotated, Any

import msgspec

from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.fleet.directory.charter import Charter
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.connection import Terms
from hushgrid.market.shaping import USUAL_RAMP_PRICE, Ramp
from hushgrid.market.units import MAX_PRICE
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.transport.config import NodeConfig

HEALTH_FILE = "health.json"

NO_LIMIT_KW = 1e6


class MeterMqtt(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `[grid.mqtt]` table: where the grid connection's meter publishes its import."""

    topic: Annotated[str, msgspec.Meta(pattern=r"^[^#+\x00-\x1f]{1,256}\Z")]
    host: Annotated[str, msgspec.Meta(min_length=1, max_length=253)] = "127.0.0.1"
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = 1883
    username: str | None = None
    password: str | None = None
    # Gains: nobody on the network can read or alter this link (not measured). Off because it needs a broker
    # with a certificate. Turn it on if the broker is on another machine. It has no journal entry of its own;
    # this part's is journal/design/grid.md.
    ca_file: Path | None = None
    """Connect over TLS, and trust this authority."""
    field: str | None = None
    """If the payload is a JSON object: the keys that lead to the number, with dots between."""
    time_field: str | None = None
    """The same for the time at which the reading was taken, if the message has that."""
    kw_per_unit: float = 1.0
    """0.001 for watts. Negative if the meter counts export as positive."""


class GridConfig(Terms, frozen=True):
    """The `[grid]` table. Without one, the market is an island that refuses a shortage."""

    wholesale_price: float = 100.0
    """Where none has been posted."""
    mqtt: MeterMqtt | None = None
    ramp_kw: float = 0.0
    """`init` gives one. Without this key there is no limit, since a home on 0.3.1 can't follow it."""
    ramp_price: float = USUAL_RAMP_PRICE

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.ramp.ramp_kw and self.island:
            raise ValueError("an island has no import, so it can't have a `ramp_kw`")
        if not abs(self.wholesale_price) <= MAX_PRICE:
            raise ValueError(f"`wholesale_price` must be within ±{MAX_PRICE:g}, not {self.wholesale_price}")

    @property
    def ramp(self) -> Ramp:
        return Ramp(self.ramp_kw, self.ramp_price)

    @property
    def has_no_limit(self) -> bool:
        return self.limit_kw == NO_LIMIT_KW and not self.island

    @property
    def terms(self) -> Terms:
        return Terms(*(getattr(self, name) for name in Terms.__struct_fields__))


class CoordinatorConfig(NodeConfig, frozen=True, kw_only=True):
    role = "coordinator"

    ledger: LedgerConfig
    tuning: Tuning = msgspec.field(default_factory=Tuning)
    grid: GridConfig | None = None
    http: dict[str, Any] | None = None
    """The console's settings. The console is another process, and reads them for itself."""

    def grid_under(self, charter: Charter) -> GridConfig | None:
        """Returns its `grid`, but not the connection with no limit that an early `init` gave to an island."""
        return None if charter.is_island and self.grid and self.grid.has_no_limit else self.grid

    def differences_from(self, chain: ChainListing) -> list[str]:
        return chain.wrong_in_timetable(self.timetable) + chain.wrong_in_ledger(self.ledger.place)
