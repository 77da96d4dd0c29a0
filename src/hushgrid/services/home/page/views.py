"""The page's HTML. It works without scripts, which only keep it up to date."""

import time
from collections.abc import Mapping, Sequence
from html import escape

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.choices import PAUSE, Control
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.services.home.costs import Spent
from hushgrid.services.home.status import ForecastHour, HomeStatus, describe_bid, warnings

_READINGS = {
    "power_kw": "{:+.2f} kW now",
    "soc_percent": "{:.0f}% full",
    "indoor_c": "{:.1f} °C inside",
    "outdoor_c": "{:.0f} °C outside",
    "needed_kwh": "{:.1f} kWh to go",
    "available_kw": "{:.2f} kW available",
}
_CHECKS = {
    "agreed": "<b>Agreed.</b> From its neighbours' messages, this home worked out the record's totals.",
    "refused": "<b class=bad>Refused.</b> The record contradicts itself, or the auditor has not signed it.",
    "none": "<b>Not checked.</b> It takes a fresh record, and the neighbours' messages for that interval.",
}
_CHART_WIDTH = 312
_CHART_HEIGHT = 56
_LABEL_EVERY = 6


def sign_in(error: str = "") -> str:
    form = (
        '<form method=post action="/sign-in"><label>Password'
        "<input name=password type=password autocomplete=current-password required autofocus></label>"
        "<button>Sign in</button></form>"
    )
    return _document(error, f"<main><section><h2>Sign in</h2>{form}</section></main>")


def home(status: HomeStatus, controls: Sequence[Control], ports: Mapping[str, Port], error: str = "") -> str:
    steered_first = sorted(ports, key=lambda name: not any(each.device == name for each in controls))
    devices = (
        _device(status, name, ports[name], [each for each in controls if each.device == name])
        for name in steered_first
    )
    sections = _market(status, ports), *devices, _costs(status), _check(status), _traffic(status)
    footer = (
        '<footer><form method=post action="/sign-out"><button class=plain>Sign out</button></form></footer>'
    )
    return _document(error, f"<main data-live>{''.join(sections)}</main>{footer}")


def _document(error: str, body: str) -> str:
    alert = f"<p class=problem role=alert>{escape(error)}</p>" if error else ""
    return (
        "<!doctype html><html lang=en><meta charset=utf-8><title>Your home · hushgrid</title>"
        '<meta name=viewport content="width=device-width, initial-scale=1"><link rel=icon href="data:,">'
        '<link rel=stylesheet href="/page.css"><script defer src="/page.js"></script>'
        f"<header><h1>Your home</h1>{alert}"
        "<p class=problem id=lost hidden>The home does not answer, so this may be out of date.</p>"
        f"</header>{body}</html>"
    )


def _market(status: HomeStatus, ports: Mapping[str, Port]) -> str:
    household = status.household
    if status.reason is None and household.interval is not None:
        parts = ["<h2>Price <span class=good>Taking part</span></h2>"]
    else:
        parts = ["<h2>Price <span class=bad>Not taking part</span></h2>"]
    if household.price is not None:
        fee = f", plus {status.fee:g} on imports" if status.fee else ""
        held = ", held from earlier" if household.stale_for else ""
        parts.append(f"<p><strong>{household.price:.2f}</strong> per MWh{fee}{held}</p>")
    parts += [_problem(text) for text in filter(None, [status.reason, *warnings(status)])]
    if prices := [hour.price for hour in status.forecast]:
        parts.append(_chart(f"Forecast: {min(prices):g} to {max(prices):g} per MWh", status.forecast, prices))
    else:
        parts.append("<p class=faint>There is no forecast yet, so devices go by their state alone.</p>")
    steered = (
        household.devices[name] for name, port in ports.items() if not isinstance(port.model, BaseLoad)
    )
    paused = bool(status.choices.get(PAUSE.key))
    if any(device.paused != paused for device in steered):
        parts.append(f"<p class=note>{'Pausing' if paused else 'Resuming'} from the next bid.</p>")
    parts.append(_switch(PAUSE, paused, "Resume", "plain"))
    return _section("market", parts)


def _device(status: HomeStatus, name: str, port: Port, controls: Sequence[Control]) -> str:
    device = status.household.devices[name]
    is_base = isinstance(port.model, BaseLoad)
    parts = [f"<h2>{escape(name.replace('_', ' ').capitalize())}{' load' * (name == 'base')}</h2>"]
    if not is_base and device.setpoint_kw is None:
        parts.append("<p><strong>On its own</strong> no setpoint</p>")
    elif not is_base:
        parts.append(f"<p><strong>{device.setpoint_kw:+.2f} kW</strong> setpoint</p>")
    known = ((text, port.latest(reading)) for reading, text in _READINGS.items() if reading in port.ranges)
    parts.append(f"<p>{' · '.join(text.format(value) for text, value in known if value is not None)}</p>")
    parts += [_problem(text) for text in filter(None, [device.problem, *device.notes])]
    parts.append(f"<p class=faint>Bid: {describe_bid(device)}</p>")
    if plan := status.plans.get(name):
        parts.append(_chart(f"Plan: {min(plan):+.1f} to {max(plan):+.1f} kW", status.forecast, plan))
    return _section(f"device-{name}", [*parts, *_controls(status, controls)])


def _controls(status: HomeStatus, controls: Sequence[Control]) -> list[str]:
    parts, fields = [], []
    for control in controls:
        value = status.choices[control.key]
        if control.kind == "switch":
            if value:
                parts.append("<p class=note>It charges at any price until it is done or unplugged.</p>")
            parts.append(_switch(control, bool(value), "Charge when cheap", "main"))
        elif control.kind == "time":
            fields.append(_field(control, f'type=time value="{value}"'))
        else:
            limits = f"min={control.low:g} max={control.high:g} step={control.step:g}"
            fields.append(_field(control, f"type=number inputmode=decimal {limits} value={value:g}"))
    if fields:
        parts.append(f'<form method=post action="/choose">{"".join(fields)}<button>Save</button></form>')
    return parts


def _field(control: Control, attributes: str) -> str:
    label = f"{control.label}, {control.unit}" if control.unit else control.label
    return f'<label>{label}<input name="{escape(control.key)}" {attributes}></label>'


def _switch(control: Control, is_on: bool, undo: str, style: str) -> str:
    value, label = ("off", undo) if is_on else ("on", control.label)
    button = f'<button class={style} name="{escape(control.key)}" value={value}>{label}</button>'
    return f'<form method=post action="/choose">{button}</form>'


def _costs(status: HomeStatus) -> str:
    def row(when: str, spent: Spent) -> str:
        cells = f"<td>{spent.cost:.2f}<td>{spent.imported_kwh:.1f}<td>{spent.exported_kwh:.1f}"
        return f"<tr><th>{when}{cells}"

    rows = row("Today", status.costs.today) + row("This month", status.costs.month)
    table = f"<table><tr><th><th>Cost<th>kWh in<th>kWh out{rows}</table>"
    note = "<p class=faint>From your devices' readings and the market's prices. It is not a bill.</p>"
    return _section("costs", ["<h2>Cost so far</h2>", table, note])


def _check(status: HomeStatus) -> str:
    own_price = status.check.own_price
    own = "" if own_price is None else f" Its own price was {own_price:.2f}."
    return _section("check", ["<h2>Its own check</h2>", f"<p>{_CHECKS[status.check.verdict]}{own}</p>"])


def _traffic(status: HomeStatus) -> str:
    sent = status.traffic.last
    parts = [
        "<h2>What left the house</h2>",
        f"<p><strong>{sent.messages}</strong> messages, {sent.bytes / 1000:.1f} kB, in the last interval</p>",
    ]
    rows = (
        f"<tr><th>{escape(peer)}<td>{', '.join(f'{count} {kind}' for kind, count in sorted(kinds.items()))}"
        for peer, kinds in sorted(sent.to.items())
    )
    return _section("traffic", [*parts, f"<table class=words>{''.join(rows)}</table>"])


def _chart(caption: str, hours: Sequence[ForecastHour], values: Sequence[float]) -> str:
    """A bar for each hour, up or down from zero."""
    top, bottom = max(0.0, *values), min(0.0, *values)
    scale = _CHART_HEIGHT / (top - bottom or 1.0)
    zero = top * scale if top > bottom else _CHART_HEIGHT
    width = _CHART_WIDTH / len(values)
    shapes = [f'<path d="M0 {zero:.1f}H{_CHART_WIDTH}"/>']
    for place, (hour, value) in enumerate(zip(hours, values, strict=True)):
        clock = time.strftime("%H:%M", time.localtime(hour.starts_at))
        corner = f'x="{place * width:.1f}" y="{zero - max(value, 0) * scale:.1f}"'
        size = f'width="{width - 2:.1f}" height="{abs(value) * scale:.1f}"'
        style = "down" if value < 0 else "up"
        shapes.append(f"<rect class={style} {corner} {size}><title>{clock}: {value:g}</title></rect>")
        if place % _LABEL_EVERY == 0:
            label = clock if place else "now"
            shapes.append(f'<text x="{place * width:.1f}" y="{_CHART_HEIGHT + 14}">{label}</text>')
    frame = f'viewBox="0 0 {_CHART_WIDTH} {_CHART_HEIGHT + 16}" role=img aria-label="{caption}"'
    return f"<figure><figcaption>{caption}</figcaption><svg {frame}>{''.join(shapes)}</svg></figure>"


def _problem(text: str) -> str:
    return f"<p class=problem>{escape(text[0].upper() + text[1:])}</p>"


def _section(name: str, parts: Sequence[str]) -> str:
    return f'<section id="{escape(name)}">{"".join(parts)}</section>'
