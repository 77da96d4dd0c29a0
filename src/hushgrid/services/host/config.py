"""A host's TOML file. Read it with `transport.config.load_config`."""

from pathlib import Path

from hushgrid.system.config import Positive
from hushgrid.transport.config import NodeConfig


class HostConfig(NodeConfig, frozen=True, kw_only=True):
    role = "host"

    bids: Path | None = None
    """A file gateway that bids are read from and setpoints written to."""
    # Gains: a gateway that can't write checks takes part. Off because a cut or damaged file is then cleared
    # as a bid. Turn it on only until the gateway seals its files. See journal/design/a-check-for-each-bid.md.
    unchecked: bool = False
    """Its file needs no `check` column, or page checksums."""
    equipment: str | None = None
    """Or "module:factory", where `factory(config)` returns an `Equipment`."""
    # Gains: the equipment learns prices only from the signed outlook, so the operator can't teach it others
    # (not measured for this switch). Off because the equipment needs a `take_outlook` method. Turn it on if
    # its bids depend on past prices. See journal/design/outlook.md.
    uses_outlook: bool = False
    """That equipment's bids depend on past prices, which it must then learn only from its `take_outlook`."""
    keep_intervals: Positive | None = 288
    """How many intervals the journal keeps. None keeps them all."""
    expire_after: Positive = 12
    """A setpoint expires after this many stale intervals in a row."""
    # Gains: nobody has to renew the certificate by hand (not measured). Off because the enrolment service
    # renews only homes that joined by invitation. `hushgrid join` turns it on for those. See
    # journal/design/joining.md.
    renews: bool = False
    """It asks the enrolment service for new certificates. Only a home that joined by invitation gets them."""

    def journal_folder(self, chain: int) -> Path:
        """Each chain has its own, since its intervals count from 0 again."""
        return self.data_dir / (f"journal-{chain}" if chain else "journal")
