"""What every node's TOML file holds, and how such files are read and written.

Each role extends `NodeConfig` in its own package. A relative path is relative to the file that holds it.
TOML has no null, so the string "none" stands for one.
"""

import tomllib
from pathlib import Path
from typing import Annotated, Any, ClassVar, Literal, TypeVar

import msgspec

from hushgrid.market.errors import BadInput
from hushgrid.wire.files import replace_file
from hushgrid.wire.names import parse_address, parse_peer
from hushgrid.wire.timetable import Timetable
from hushgrid.wire.world import Peer

DIRECTORY_FILE = "directory.signed"

Table = TypeVar("Table", bound=msgspec.Struct)
Positive = Annotated[int, msgspec.Meta(ge=1, lt=2**31)]


class Limits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    frame_bytes: Positive | None = None
    """The largest frame. By default it follows from the directory."""
    handshakes: Positive = 1024
    """Callers that have not yet shown who they are. Beyond this the oldest is dropped."""
    handshake_s: Annotated[float, msgspec.Meta(gt=0, le=600)] = 10.0
    silence_s: Annotated[float, msgspec.Meta(ge=1, le=3600)] = 8.0
    """A link is dead when the other machine has acknowledged nothing for this long."""


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    role: ClassVar[Literal["host", "coordinator"]]

    number: Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
    keys: Path = Path()
    """The folder with `node.key`, `node.crt` and `authority.crt`."""
    directory: Path = Path(DIRECTORY_FILE)
    data_dir: Path = Path("data")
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

    def __post_init__(self) -> None:
        try:
            key = "listen"
            if self.listen is not None:
                parse_address(self.listen)
            for name, address in self.dial.items():
                key = f"dial.{name}"
                parse_peer(name)
                parse_address(address)
        except ValueError as error:
            raise ValueError(f"`{key}`: {error}") from error
        check_timetable(self.timetable)


Config = TypeVar("Config", bound=NodeConfig)


def check_timetable(timetable: Timetable) -> None:
    for key, seconds in (("period_s", timetable.period_s), ("deadline_s", timetable.deadline_s)):
        if seconds is not None and not 0 < seconds <= 1e9:
            raise ValueError(f"`timetable.{key}` must be a positive number of seconds, not {seconds}")
    if not 0 <= timetable.first_gate_at <= 1e11:
        raise ValueError(f"`timetable.first_gate_at` must be Unix seconds, not {timetable.first_gate_at}")
    if timetable.intervals is not None and timetable.intervals < 0:
        raise ValueError("`timetable.intervals` can't be negative")


def load_config(path: Path, kind: type[Config]) -> Config:
    return msgspec.structs.replace(load_table(path, kind), source=path.absolute())


def write_config(path: Path, config: NodeConfig, *, durable: bool = True) -> None:
    """Paths are written as they are given. Keys at their defaults are left out."""
    write_table(path, msgspec.structs.replace(config, source=None), durable=durable)


def load_table(path: Path, kind: type[Table]) -> Table:
    """Any TOML file as `kind`, with every `Path` in it made absolute."""
    try:
        table = msgspec.convert(_with_nulls(tomllib.loads(path.read_text())), kind, dec_hook=_to_path)
    except OSError as error:
        raise BadInput(f"{path}: can't be read: {error.strerror}") from error
    except (ValueError, msgspec.ValidationError) as error:
        raise BadInput(f"{path}: {str(error).replace('`$.', '`')}") from error
    return _anchored(table, path.absolute().parent)


def write_table(path: Path, table: msgspec.Struct, *, durable: bool = True) -> None:
    import tomli_w  # running nodes never write one

    replace_file(path, tomli_w.dumps(_plain(table)).encode(), durable=durable)


def _to_path(kind: type, value: object) -> Path:
    if kind is not Path or not isinstance(value, str):
        raise TypeError("Expected a path in quotes")
    return Path(value)


def _with_nulls(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _with_nulls(inner) for key, inner in value.items()}
    return None if value == "none" else value


def _anchored(table: Table, folder: Path) -> Table:
    changes: dict[str, object] = {}
    for key, value in msgspec.structs.asdict(table).items():
        if isinstance(value, Path):
            changes[key] = folder / value
        elif isinstance(value, msgspec.Struct):
            changes[key] = _anchored(value, folder)
    return msgspec.structs.replace(table, **changes)


def _plain(value: Any) -> Any:
    if isinstance(value, msgspec.Struct):
        defaults = dict(zip(value.__struct_fields__[::-1], value.__struct_defaults__[::-1], strict=False))
        given = msgspec.structs.asdict(value).items()
        return {k: _plain(v) for k, v in given if v != {} and v != defaults.get(k, msgspec.NODEFAULT)}
    if isinstance(value, dict):
        return {key: _plain(inner) for key, inner in value.items() if inner is not None}
    if isinstance(value, list | tuple):
        return [_plain(inner) for inner in value]
    return "none" if value is None else str(value) if isinstance(value, Path) else value
