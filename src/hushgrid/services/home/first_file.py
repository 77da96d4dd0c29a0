"""The `home.toml` that `hushgrid join` writes."""

import re
import secrets
from collections.abc import Callable, Sequence
from typing import Any
from urllib.parse import urlsplit

import msgspec
import tomli_w

from hushgrid.devices.adapters.settings import SunSpecConfig, is_a_name
from hushgrid.devices.adapters.sunspec import describe
from hushgrid.devices.phases import Fuse
from hushgrid.services.home.config import PageConfig
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import CONFIG_FILE

HOME_FILE = "home.toml"

_HEADING = (
    "# docs/home.md says what else a home can have. Keep this file private.\n"
    "# Name each device that you add in the meter's `includes`, if that also measures it.\n"
)
_PASSWORD_BYTES = 12

AskIncludes = Callable[[list[str], bool], list[str] | None]
"""From the devices that were found, and whether the home is known to have a meter: those that it includes."""


def first_file(
    sunspec: Sequence[str], page: str | None, ask_includes: AskIncludes, fuse: Fuse | None = None
) -> str:
    """Each SunSpec device is asked what it is. With none, the home has a meter on a local MQTT broker."""
    tables: dict[str, Any] = {"host": CONFIG_FILE}
    if fuse is not None:
        tables["main_fuse"] = {"amps": fuse.amps, "phases": fuse.phases}
    if page is not None:
        try:
            config = PageConfig(secrets.token_urlsafe(_PASSWORD_BYTES), page)
        except ValueError as error:
            raise BadInput(f"--page: {error}") from error
        tables["page"] = {"listen": config.listen, "password": config.password}
    devices: dict[str, Any] = {}
    for config_of_one in dict.fromkeys(map(_parse_sunspec, sunspec)):
        for device in describe(config_of_one):
            kind = device["kind"]
            devices[f"{kind}_{len(devices) + 1}" if kind in devices else kind] = device
    found = [name for name in devices if name != "base"]
    includes = ask_includes(found, "base" in devices or not devices)
    if "base" in devices:
        # The first SunSpec meter is the whole house's, unless its owner says none, or picks among these.
        if includes is None or (includes and set(found).isdisjoint(includes)):
            includes = found + (includes or [])
    elif includes is not None or not devices:
        tables["mqtt"], devices["base"] = {"host": "127.0.0.1"}, {}
    if includes is not None:
        if "base" in includes or not all(map(is_a_name, includes)):
            raise BadInput(
                f"the meter can include devices such as car or battery, not {' '.join(includes)!r}"
            )
        devices["base"]["includes"] = list(dict.fromkeys(includes))
    return _HEADING + tomli_w.dumps(tables | {"devices": devices})


def parse_fuse(text: str) -> Fuse:
    """Reads a fuse as a bill gives it, such as 3x25 or 1 x 63 A. Raises `BadInput`."""
    found = re.fullmatch(r"\s*(?P<phases>\d)\s*[x*\u00d7]\s*(?P<amps>[\d.]+)\s*a?\s*", text.lower())
    try:
        return msgspec.convert(found and found.groupdict(), Fuse, strict=False)
    except msgspec.ValidationError as error:
        raise BadInput(f"a main fuse is its phases and its amps, as in 3x25 or 1x63, not {text!r}") from error


def _parse_sunspec(text: str) -> SunSpecConfig:
    try:
        address = urlsplit(f"//{text}")
        given = {"host": address.hostname, "port": address.port, "unit": address.path[1:] or None}
        return msgspec.convert({k: v for k, v in given.items() if v is not None}, SunSpecConfig, strict=False)
    except (ValueError, msgspec.ValidationError) as error:
        raise BadInput(f"--sunspec takes HOST, HOST:PORT or HOST:PORT/UNIT, not {text!r}") from error
