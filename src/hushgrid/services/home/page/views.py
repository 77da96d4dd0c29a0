"""The home's page, for someone who has never heard of a bid or a setpoint."""

import time
from collections.abc import Mapping, Sequence
from html import escape

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.choices import PAUSE, Control
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.car import Car
from hushgrid.services.home.page.costs import costs_card
from hushgrid.services.home.page.devices import device_alert, device_card, switch
from hushgrid.services.home.page.events import events_card
from hushgrid.services.home.page.privacy import check_line, privacy_card
from hushgrid.services.home.status import RELIEVING, HomeStatus, warnings
from hushgrid.services.web.document import card, details, document, live, local_clock, paragraph, zone_note

_TITLE = "Your home"
_REFRESH_S = 2
_NO_MQTT = "The link to your devices is not working properly. Check your smart-home hub, if you have one."
_PAUSE_IN_AN_EVENT = "In a peak event that is an opt-out, and earns no credit."
_IF_LOST = "Check that you are on your home's network, and that its hushgrid box is on."


def sign_in(error: str = "") -> str:
    form = (
        '<form method=post action="/sign-in"><label>Password'
        "<input name=password type=password autocomplete=current-password required autofocus></label>"
        "<button>Sign in</button></form>"
    )
    return document(_TITLE, f"<main>{card('sign-in', 'Sign in', [form])}</main>", error=error)


def home(status: HomeStatus, controls: Sequence[Control], ports: Mapping[str, Port], error: str = "") -> str:
    steered_first = sorted(ports, key=lambda name: not any(each.device == name for each in controls))
    devices = (
        device_card(status, name, ports[name], [each for each in controls if each.device == name])
        for name in steered_first
    )
    alerts = [alert for name in steered_first if (alert := device_alert(status, name, ports[name]))]
    cards = [
        card("alerts", "Needs your attention", alerts, "unwell") if alerts else "",
        _overview(status, ports),
        events_card(status),
        _price(status),
        *devices,
        costs_card(status, ports),
        privacy_card(status),
    ]
    sign_out = '<form method=post action="/sign-out"><button>Sign out</button></form>'
    footer = f"<footer><p class=faint>{zone_note()}</p>{sign_out}</footer>"
    body = live(cards, "The home does not answer.", _REFRESH_S, _IF_LOST)
    return document(_TITLE, body + footer, error=error)


def _overview(status: HomeStatus, ports: Mapping[str, Port]) -> str:
    devices = status.household.devices
    steered = [devices[name] for name, port in ports.items() if not isinstance(port.model, BaseLoad)]
    has_a_car = any(isinstance(port.model, Car) for port in ports.values())
    alone = "each device follows its own settings, whatever power costs."
    alone += " A car that is waiting starts to charge, as fast as it may." * has_a_car
    is_paused = status.control == "paused"
    trouble = "" if status.has_a_price else paragraph(status.reason or "")
    if is_paused:
        title, style = "Smart control is paused", "unwell"
        parts = [paragraph(status.choices_problem or f"You have paused it, so {alone}"), trouble]
    elif status.control == "opted out":
        title, style = "Smart control is off for this peak event", "unwell" if trouble else "well"
        parts = [paragraph(f"You have opted out, so until it ends {alone}"), trouble]
    elif status.control == "on":
        title, style = "Smart control is on", "well"
        parts = [
            paragraph("Your devices use power when it is cheap, within the limits that you set"),
            *[paragraph(RELIEVING)] * status.is_relieving,
            details(
                "what-if", "What if the internet goes down?", _without_a_price(status.holds_until, alone)
            ),
        ]
    else:
        title, style = "Smart control is waiting for a price", "unwell"
        is_holding = any(device.setpoint_kw is not None for device in steered)
        parts = [
            trouble,
            _without_a_price(status.holds_until if is_holding else None, alone),
        ]
        if status.link_problem:
            parts.append(details("link", "Technical detail", paragraph(status.link_problem, "faint")))
    said_otherwise = status.choices_problem, status.broker_problem
    parts += [paragraph(warning, "problem") for warning in warnings(status) if warning not in said_otherwise]
    if status.broker_problem:
        parts.append(paragraph(_NO_MQTT, "problem"))
        parts.append(
            details("mqtt", "Technical detail of that link", paragraph(status.broker_problem, "faint"))
        )
    if any(device.paused != (status.control in ("paused", "opted out")) for device in steered):
        parts.append(paragraph("Your devices change over with the next price", "faint"))
    if is_paused:
        parts.append(switch(PAUSE, "off", "Resume smart control"))
    else:
        pause = paragraph(f"While it is paused, {alone} {_PAUSE_IN_AN_EVENT}") + switch(
            PAUSE, "on", "Pause now"
        )
        parts.append(details("pause", "Pause smart control", pause))
    return card("overview", title, parts, style)


def _without_a_price(holds_until: float | None, alone: str) -> str:
    """Says what devices do then. `alone` is what they do once they hold no setpoint."""
    if holds_until is None:
        return paragraph(f"Until a price comes, {alone}")
    return (
        "<p>Your devices carry on as they were, within your limits. "
        f"If no price has come by about {local_clock(holds_until)}, {escape(alone)}</p>"
    )


def _price(status: HomeStatus) -> str:
    live_price, tariff = status.live_price, status.tariff
    price = status.household.price if live_price is None else live_price
    hours = [(hour.starts_at, hour.price) for hour in status.forecast]
    parts = [
        "<p class=old><strong>No price now</strong></p>"
        if price is None
        else tariff.headline(price, live_price is not None, hours, time.time()),
        check_line(status),
        tariff.forecast(hours),
    ]
    return card("market", "Price now", parts)
