"""Examples of everything in the outer layer, and what a later release would make of them."""

from datetime import datetime
from functools import partial
from itertools import count
from types import SimpleNamespace
from typing import get_args

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec import Struct, inspect, msgpack, structs

from hushgrid.fleet.identity import vouched_for
from hushgrid.fleet.names import peer_name
from hushgrid.protocol import messages as m

FROZEN_KINDS = list(get_args(m.OuterMessage | m.BetweenServers))
AUTHORITY_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
LATER = {"carbon": [1.5, b"grams", None]}
"""The value of each field that the later release adds."""


def example(kind):
    """Returns a struct in which no field is empty, and no two numbers are the same."""
    return _example(inspect.type_info(kind), count(1))


def _example(kind, numbers):
    match kind:
        case inspect.StructType() | inspect.NamedTupleType() | inspect.DataclassType():
            return kind.cls(**{field.name: _example(field.type, numbers) for field in kind.fields})
        case inspect.UnionType():
            return _example(kind.types[0], numbers)
        case inspect.CollectionType():
            return [_example(kind.item_type, numbers)] * (kind.min_length or 1)
        case inspect.TupleType():
            return [_example(item, numbers) for item in kind.item_types]
        case inspect.DictType():
            return {_example(kind.key_type, numbers): _example(kind.value_type, numbers)}
        case inspect.BytesType() | inspect.MemoryViewType():
            return bytes([next(numbers) % 256]) * (kind.min_length or 4)
        case inspect.StrType():
            return f"word_{next(numbers)}"
        case inspect.IntType():
            return min(next(numbers), kind.le or 2**31)
        case inspect.FloatType():
            return min(next(numbers) + 0.5, kind.le or 2**31)
        case inspect.BoolType():
            return next(numbers) % 2 == 1
    raise TypeError(f"the outer layer may not hold {kind}")


def types_in(kind):
    """Yields a `msgspec.inspect` type, and every type within it."""
    yield kind
    within = [field.type for field in getattr(kind, "fields", ())]
    within += [*getattr(kind, "types", ()), *getattr(kind, "item_types", ())]
    within += [getattr(kind, name) for name in ("item_type", "key_type", "value_type") if hasattr(kind, name)]
    for each in within:
        yield from types_in(each)


def with_later_fields(value):
    """Returns it as plain values, with one more field in each struct and named tuple."""
    if isinstance(value, Struct):
        config, fields = value.__struct_config__, with_later_fields(structs.asdict(value))
        tag = [config.tag] if config.tag else []
        return [*tag, *fields.values(), LATER] if config.array_like else fields | {"later": LATER}
    if hasattr(value, "_fields"):
        return [*map(with_later_fields, value), LATER]
    if isinstance(value, dict):
        return {key: with_later_fields(item) for key, item in value.items()}
    return [*map(with_later_fields, value)] if isinstance(value, list | tuple) else value


def later_frame(message):
    """Returns its frame from a later release that still speaks this pass."""
    if isinstance(message, m.PassMessage):
        return m.encode(message)
    return msgpack.encode([m.OUTER, with_later_fields(message)])


def identity_of(peer):
    """Returns what a session uses of an `Identity`. Its bytes are the same in every run."""
    key = Ed25519PrivateKey.from_private_bytes(bytes([1 + peer.number]) * 32)
    return SimpleNamespace(
        key=key,
        credential=SimpleNamespace(peer=peer),
        certificate=_certificate(peer_name(peer), key),
        vouched_for=partial(vouched_for, _certificate("authority", AUTHORITY_KEY)),
    )


def _certificate(name, key):
    issuer, subject = (x509.Name.from_rfc4514_string(f"CN={each}") for each in ("authority", name))
    dates = datetime(2020, 1, 1), datetime(2120, 1, 1)
    builder = x509.CertificateBuilder(issuer, subject).public_key(key.public_key()).serial_number(7)
    builder = builder.not_valid_before(dates[0]).not_valid_after(dates[1])
    return builder.sign(AUTHORITY_KEY, None).public_bytes(Encoding.DER)
