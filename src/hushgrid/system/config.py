"""Reading and writing TOML files as typed tables.

A relative path is relative to the file that holds it.
TOML has no null, so the string "none" stands for one.
"""

import tomllib
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec

from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

Table = TypeVar("Table", bound=msgspec.Struct)
Positive = Annotated[int, msgspec.Meta(ge=1, lt=2**31)]

_REMOVED_KEYS = {"spread_s": "all cells now begin a pass at once"}
"""Keys that an earlier release took, and why each has gone."""


def read_toml(path: Path) -> dict[str, Any]:
    """Reads TOML as editors save it, which some do with a byte-order mark."""
    return tomllib.loads(path.read_text("utf-8-sig"))


def load_table(path: Path, kind: type[Table]) -> Table:
    """Any TOML file as `kind`, with every `Path` in it made absolute."""
    try:
        table = msgspec.convert(_with_nulls(read_toml(path)), kind, dec_hook=_to_path)
    except OSError as error:
        raise BadInput(f"{path}: can't be read: {error.strerror}") from error
    except (ValueError, msgspec.ValidationError) as error:
        raise BadInput(f"{path}: {_explained(error)}") from error
    return _anchored(table, path.absolute().parent)


def write_table(path: Path, table: msgspec.Struct, *, durable: bool = True) -> None:
    import tomli_w  # running nodes never write one

    replace_file(path, tomli_w.dumps(_plain(table)).encode(), durable=durable)


def _explained(error: Exception) -> str:
    for key, why in _REMOVED_KEYS.items():
        if f"unknown field `{key}`" in str(error):
            return f"`{key}` is no longer a setting, since {why}. Delete its line"
    return str(error).replace("`$.", "`")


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
