"""The card that gives the home's savings and cost, and says what those sums lack."""

from collections.abc import Mapping
from html import escape

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.services.home.status import HomeStatus
from hushgrid.services.web.document import card, details, paragraph

_HOW_SAVED = (
    "It is what the devices under smart control would have cost at the day's average price, less what they "
    "cost at the times that were chosen. A battery's losses count against it. It is an estimate from your "
    "devices' readings, and not a bill."
)
_STOPPED = "These sums have stopped, until there is both a new reading and a price."
_NO_METER = "Your home has no meter here, so these sums lack all that is not on this page."
_MAY_COUNT_TWICE = (
    "These sums may count some devices twice, as it is not known which of them the house meter measures. "
    "Whoever set up your home can list them in home.toml, as `includes`."
)


def costs_card(status: HomeStatus, ports: Mapping[str, Port]) -> str:
    costs = status.costs
    meters = {name for name, port in ports.items() if isinstance(port.model, BaseLoad)}
    may_count_twice = meters and len(ports) > 1 and (meters & {"base"} or meters).isdisjoint(status.includes)
    drawn, given = ("From the grid", "To the grid") if meters else ("Devices used", "Devices gave")

    def money(amount: float) -> str:
        return escape(status.tariff.money(amount))

    def row(title: str, today: str, month: str) -> str:
        return f"<tr><th>{title}<td>{today}<td>{month}"

    both = costs.today, costs.month
    rows = [
        "<tr><th><th>Today<th>This month",
        row("Saved", money(costs.saved_today), money(costs.saved_this_month)),
        row("Cost", *(money(spent.cost) for spent in both)),
        row(drawn, *(f"{spent.imported_kwh:,.1f} kWh" for spent in both)),
        row(given, *(f"{spent.exported_kwh:,.1f} kWh" for spent in both)),
    ]
    outcome = "saved today" if round(costs.saved_today, 2) >= 0 else "above the average price so far today"
    parts = [
        f"<p><strong>{money(abs(costs.saved_today))}</strong> {outcome}</p>",
        f"<table>{''.join(rows)}</table>",
        paragraph("" if status.is_counting else _STOPPED, "problem"),
        paragraph("" if meters else _NO_METER, "faint"),
        paragraph(_MAY_COUNT_TWICE if may_count_twice else "", "problem"),
        paragraph(
            f"Today's sums cover the {costs.today.hours:.1f} hours that had a reading and a price", "faint"
        ),
        details("saving", "How the saving is worked out", paragraph(_HOW_SAVED)),
    ]
    return card("costs", "Savings and cost", parts)
