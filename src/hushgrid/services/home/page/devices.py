"""A device's card: what it is doing and why, its plan, and its owner's controls."""

from collections.abc import Iterator, Sequence
from html import escape

from hushgrid.devices.adapters.port import DeviceProblem, Port
from hushgrid.devices.choices import Control, as_text
from hushgrid.devices.decisions import AT_REST_KW
from hushgrid.services.home.costs import OLD_AFTER_S
from hushgrid.services.home.page.forms import SHOWN
from hushgrid.services.home.page.words import Seen, doing, needs_attention, why
from hushgrid.services.home.status import HomeStatus
from hushgrid.services.web.chart import Bar, chart
from hushgrid.services.web.document import ago, card, details, paragraph, zone_name

_READINGS = {
    "soc_percent": "{:.0f}% full",
    "indoor_c": "{:.1f} °C inside",
    "outdoor_c": "{:.0f} °C outside",
    "water_c": "Water at {:.0f} °C",
    "needed_kwh": "Needs {:.1f} kWh more",
}
_LABELS = {"departure": "Ready by", "reserve_percent": "Always keep at least"}


def device_card(status: HomeStatus, name: str, port: Port, controls: Sequence[Control]) -> str:
    seen = _seen(status, name, port, controls)
    parts = [
        *_now(seen, port.ages_s().get("power_kw")),
        paragraph("" if _is_cut_off(port) else why(seen, status.tariff, status.has_a_price)),
        *_troubles(name, seen.problem, seen.notes),
        _plan(status, name, seen),
        *_controls(status, name, seen, controls),
    ]
    return card(f"device-{name}", _title(name), parts)


def device_alert(status: HomeStatus, name: str, port: Port) -> str:
    """Returns a line that leads to its card, which may be far down a phone. Nothing if all is well."""
    if not (words := needs_attention(_seen(status, name, port))):
        return ""
    return f'<p class=problem><a href="#device-{escape(name)}">{escape(_title(name))} {words}</a></p>'


def _seen(status: HomeStatus, name: str, port: Port, controls: Sequence[Control] = ()) -> Seen:
    ages_s = port.ages_s()
    recent = (reading for reading in port.ranges if ages_s.get(reading, 0.0) <= OLD_AFTER_S)
    readings = {reading: value for reading in recent if (value := port.latest(reading)) is not None}
    followed = status.choices | status.followed_choices
    return Seen(
        port.model,
        status.household.devices[name],
        {} if _is_cut_off(port) else readings,
        price=status.household.price,
        new_choices=tuple(
            _label(each) for each in controls if status.choices[each.key] != followed[each.key]
        ),
        includes=status.includes.get(name),
        control=status.control,
        fault=port.fault,
        is_readable=_is_readable(port),
    )


def _is_readable(port: Port) -> bool:
    try:
        port.reading()
    except DeviceProblem:
        return False
    return True


def _is_cut_off(port: Port) -> bool:
    return (port.fault or "").startswith("silent")


def _label(control: Control) -> str:
    return _LABELS.get(control.name, control.label)


def _title(name: str) -> str:
    return "House meter" if name == "base" else name.replace("_", " ").capitalize()


def _now(seen: Seen, age_s: float | None) -> Iterator[str]:
    if (power_kw := seen.readings.get("power_kw")) is not None:
        yield f"<p><strong>{doing(seen, power_kw)}</strong></p>"
    else:
        yield "<p class=old><strong>No reading</strong></p>"
        yield paragraph("It has not reported yet" if age_s is None else f"Last heard {ago(age_s)}", "faint")
    known = [text.format(seen.readings[name]) for name, text in _READINGS.items() if name in seen.readings]
    if known and seen.status.mode:
        known.append(f'Set to "{seen.status.mode}"')
    if known and not seen.is_an_idle_car:
        yield f"<p><b>{' · '.join(known)}</b></p>"


def _troubles(name: str, problem: str | None, notes: Sequence[str]) -> Iterator[str]:
    plain = {
        "silent": "It is not answering. Check that it is switched on, and connected.",
        "nonsense": "Its readings make no sense. Ask whoever set it up to check them.",
    }.get((problem or "").partition(":")[0])
    yield paragraph(plain or problem or "", "problem")
    if plain:
        yield details(f"fault-{name}", "Technical detail", paragraph(problem or "", "faint"))
    for note in notes:
        yield paragraph(note.replace("the envelope", "the grid's limit for your home"), "problem")


def _plan(status: HomeStatus, name: str, seen: Seen) -> str:
    """A device that is not following prices is not following its plan."""
    plan = status.plans.get(name, [])
    is_steered = status.has_a_price and seen.status.setpoint_kw is not None and "power_kw" in seen.readings
    if not is_steered or seen.is_an_idle_car or all(abs(power_kw) < AT_REST_KW for power_kw in plan):
        return ""
    bars = [
        Bar(hour.starts_at, power_kw, "draws" if power_kw > 0 else "gives")
        for hour, power_kw in zip(status.forecast, plan, strict=True)
    ]
    key = {"draws": seen.verbs.drawing.removesuffix(" at"), "gives": seen.verbs.giving}
    return chart("Its plan, if prices go as expected", bars, lambda kw: f"{abs(kw):.1f} kW", key)


def _controls(status: HomeStatus, name: str, seen: Seen, controls: Sequence[Control]) -> Iterator[str]:
    fields = []
    for control in controls:
        value = status.choices[control.key]
        if control.kind == "switch":
            yield from _charge_now(control, bool(value), seen)
        elif control.kind == "time":
            fields.append(_field(control, as_text(value), "type=time"))
        else:
            limits = f"min={control.low:g} max={control.high:g} step={control.step:g}"
            fields.append(_field(control, as_text(value), f"type=number inputmode=decimal {limits}"))
    if fields:
        form = f'<form id="settings-{escape(name)}" method=post action="/choose">'
        yield f"{form}{''.join(fields)}<button>Save</button></form>"


def _charge_now(control: Control, is_on: bool, seen: Seen) -> Iterator[str]:
    can_charge = bool(seen.readings.get("needed_kwh"))
    if is_on and not can_charge:
        yield paragraph('"Charge now" is on, but can do nothing until the charger answers', "problem")
    if is_on:
        yield switch(control, "off", "Go back to charging when cheap")
    elif can_charge and seen.readings.get("power_kw", 0.0) >= AT_REST_KW:
        yield switch(control, "on", "Keep charging at any price")
    else:
        yield switch(control, "on", control.label, "class=main" + " disabled" * (not can_charge))


def _field(control: Control, text: str, attributes: str) -> str:
    """A time of day goes by the agent's clock, which may be in another zone than the reader's."""
    unit = zone_name() if control.kind == "time" else control.unit
    key, label = escape(control.key), f"{_label(control)} ({unit})"
    return (
        f'<label id="field-{key}">{label}<input name="{key}" value="{text}" {attributes}>'
        f'<input type=hidden name="{SHOWN}{key}" value="{text}"></label>'
    )


def switch(control: Control, value: str, label: str, attributes: str = "") -> str:
    button = f'<button name="{escape(control.key)}" value={value} {attributes}>{label}</button>'
    return f'<form method=post action="/choose">{button}</form>'
