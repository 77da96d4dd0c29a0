"""An auditor's TOML file. Read it with `transport.config.load_config`."""

from hushgrid.ledger.location import LedgerConfig
from hushgrid.system.addresses import parse_address
from hushgrid.transport.config import NodeConfig


class AuditorConfig(NodeConfig, frozen=True, kw_only=True):
    role = "auditor"

    log: LedgerConfig
    """Replicas share one. It must not be a store that the operator holds."""
    http: str | None = None
    """The address at which members may read the log."""

    def __post_init__(self) -> None:
        super().__post_init__()
        try:
            if self.http is not None:
                parse_address(self.http)
        except ValueError as error:
            raise ValueError(f"`http`: {error}") from error
