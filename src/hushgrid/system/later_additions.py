"""Reads MessagePack that a later release wrote, without the fields and kinds that it has added.

msgspec skips a struct's unknown fields by itself. But it refuses a whole value for one nested struct with an
unknown tag, a named tuple that is too long, or an unknown key in a struct that config files use too. Those
are taken out here, but only after msgspec has refused the value, so nodes of one release pay nothing.
"""

from contextlib import suppress
from functools import cache
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Raw, inspect

T = TypeVar("T")


class Tagged(msgspec.Struct, frozen=True, array_like=True):
    """Any tagged struct. Its fields are passed over, and never built."""

    tag: Annotated[str, msgspec.Meta(max_length=64)]


class _UnknownKind(Exception):
    """A struct has a tag that this release does not know."""


_TAGGED = msgspec.msgpack.Decoder(Tagged)
_FIELDS = msgspec.msgpack.Decoder(Annotated[list[Raw], msgspec.Meta(max_length=256)])
_NAMED_FIELDS = msgspec.msgpack.Decoder(Annotated[dict[str, Raw], msgspec.Meta(max_length=256)])
_ITEMS = msgspec.msgpack.Decoder(Annotated[list[Raw], msgspec.Meta(max_length=4096)])
_BY_NUMBER = msgspec.msgpack.Decoder(Annotated[dict[int, Raw], msgspec.Meta(max_length=1 << 16)])
_type_info = cache(inspect.type_info)


def decode_known(decoder: "msgspec.msgpack.Decoder[T]", data: bytes | bytearray | memoryview) -> T:
    """Like `decoder.decode`, but a struct of an unknown kind is dropped, and so is any that needs it.

    It is left out of a table, and is None in an optional field.
    """
    try:
        return decoder.decode(data)
    except msgspec.ValidationError:
        kind: Any = decoder.type
        with suppress(_UnknownKind):
            return decoder.decode(msgspec.msgpack.encode(_known(Raw(bytes(data)), _type_info(kind))))
        raise


def _known(value: Raw, kind: inspect.Type) -> object:
    """A value of the wrong shape is returned as it is, for the decoder to judge."""
    try:
        match kind:
            case inspect.StructType():
                return _known_struct(value, [kind])
            case inspect.UnionType(types) if kind.includes_none:
                others = tuple(each for each in types if not isinstance(each, inspect.NoneType))
                return _known_or_none(value, inspect.UnionType(others))
            case inspect.UnionType([only]):
                return _known(value, only)
            case inspect.UnionType(types):
                structs = [each for each in types if isinstance(each, inspect.StructType)]
                return _known_struct(value, structs) if structs else value
            case inspect.NamedTupleType(fields=fields):
                return [*map(_known, _FIELDS.decode(value), (field.type for field in fields))]
            case inspect.CollectionType(item_type):
                return [_known(item, item_type) for item in _ITEMS.decode(value)]
            case inspect.TupleType(item_types) if len(items := _FIELDS.decode(value)) == len(item_types):
                return [*map(_known, items, item_types)]
            case inspect.DictType(inspect.IntType(), inspect.StructType() | inspect.UnionType() as item_type):
                table = {
                    key: _known_or_none(item, item_type) for key, item in _BY_NUMBER.decode(value).items()
                }
                return {key: item for key, item in table.items() if item is not None}
    except msgspec.ValidationError:
        pass
    return value


def _known_or_none(value: Raw, kind: inspect.Type) -> object:
    with suppress(_UnknownKind):
        return _known(value, kind)
    return None


def _known_struct(value: Raw, kinds: list[inspect.StructType]) -> object:
    if not kinds[0].array_like:
        named = _NAMED_FIELDS.decode(value)
        types = {field.encode_name: field.type for field in kinds[0].fields}
        return {name: _known(item, types[name]) for name, item in named.items() if name in types}
    tag = _TAGGED.decode(value).tag if kinds[0].tag else None
    if (kind := next((each for each in kinds if each.tag == tag), None)) is None:
        raise _UnknownKind
    start = [tag] if tag else []
    return [*start, *map(_known, _FIELDS.decode(value)[len(start) :], (field.type for field in kind.fields))]
