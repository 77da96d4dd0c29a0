"""What every node's TOML file holds.

Each role extends `NodeConfig` in its own package.
"""

from pathlib import Path
from typing import Annotated, ClassVar, Literal, TypeVar

import msgspec

from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.fleet.names import Peer, Role, parse_peer
from hushgrid.market.timetable import Timetable, check_timetable
from hushgrid.system.addresses import parse_address
from hushgrid.system.config import Positive, load_table, write_table

CONFIG_FILE = "node.toml"
DIRECTORY_FILE = "directory.signed"


class Limits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    frame_bytes: Positive | None = None
    """The largest frame. By default it follows from the directory."""
    handshakes: Positive = 1024
    """Callers that have not yet shown who they are. Beyond this the oldest is dropped."""
    handshake_s: Annotated[float, msgspec.Meta(gt=0, le=600)] = 10.0
    silence_s: Annotated[float, msgspec.Meta(ge=1, le=3600)] = 8.0
    """A link is dead when the other machine has acknowledged nothing for this long."""


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    role: ClassVar[Role]

    number: Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
    keys: Path = Path()
    """The folder with `node.key`, `node.crt` and `authority.crt`, and at an auditor `auditor.key`."""
    directory: Path = Path(DIRECTORY_FILE)
    data_dir: Path = Path("data")
    broker: tuple[str, ...] = ()
    """NATS servers to dial instead of the directory's. With either, hosts are reached only through them."""
    listen: str | None = None
    """By default the port that the directory gives for this node: on every interface, unless the
    directory's address is a loopback one."""
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    timetable: Timetable = Timetable()
    dial: dict[str, str] = {}
    """Addresses to dial instead of the directory's, by node name."""
    limits: Limits = Limits()
    source: Path | None = None
    """The file that this was loaded from. Not a key of that file."""

    @property
    def peer(self) -> Peer:
        return Peer(self.role, self.number)

    def differences_from(self, chain: ChainListing) -> list[str]:
        """The settings that are not as the authority has signed them."""
        return chain.wrong_in_timetable(self.timetable)

    def __post_init__(self) -> None:
        try:
            key = "listen"
            if self.listen is not None:
                parse_address(self.listen)
            key = "broker"
            if self.broker and self.role == "auditor":
                raise ValueError("an auditor takes none, since coordinators dial it directly")
            for address in self.broker:
                parse_address(address)
            for name, address in self.dial.items():
                key = f"dial.{name}"
                parse_peer(name)
                parse_address(address)
        except ValueError as error:
            raise ValueError(f"`{key}`: {error}") from error
        check_timetable(self.timetable)


Config = TypeVar("Config", bound=NodeConfig)


def load_config(path: Path, kind: type[Config]) -> Config:
    return msgspec.structs.replace(load_table(path, kind), source=path.absolute())


def write_config(path: Path, config: NodeConfig, *, durable: bool = True) -> None:
    """Paths are written as they are given. Keys at their defaults are left out."""
    write_table(path, msgspec.structs.replace(config, source=None), durable=durable)
