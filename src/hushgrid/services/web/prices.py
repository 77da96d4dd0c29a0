"""Prices as a member knows them: per kWh, with the fee, in the cooperative's currency."""

from collections.abc import Iterable, Sequence
from html import escape
from typing import Literal, NamedTuple

from hushgrid.services.web.chart import Bar, chart
from hushgrid.services.web.document import local_clock, paragraph

Level = Literal["cheap", "usual", "expensive"]

_SYMBOLS = {"EUR": "€", "GBP": "£", "USD": "$", "AUD": "$", "CAD": "$", "NZD": "$", "JPY": "¥", "INR": "₹"}
_KEY = {"cheap": "Cheap", "usual": "About usual", "expensive": "Expensive"}
_USUAL_SHARE = 0.25
"""A price within this share of the outlook's spread, either way, is about usual."""


class Tariff(NamedTuple):
    """All three prices are per MWh, like those that its methods take."""

    currency: str
    """ISO 4217, or empty if the board has named none."""
    fee: float
    usual_price: float
    spread: float

    def money(self, amount: float, digits: int = 2) -> str:
        sign, figure = "\N{MINUS SIGN}" * (round(amount, digits) < 0), f"{abs(amount):,.{digits}f}"
        if symbol := _SYMBOLS.get(self.currency):
            return f"{sign}{symbol}{figure}"
        return f"{sign}{figure} {self.currency}".rstrip()

    def per_kwh(self, price: float) -> str:
        return self.money(price / 1000, 3)

    def level(self, price: float) -> Level:
        """`price` is the market's, without the fee."""
        if abs(price - self.usual_price) <= _USUAL_SHARE * self.spread:
            return "usual"
        return "cheap" if price < self.usual_price else "expensive"

    def headline(
        self, price: float, is_live: bool, hours: Sequence[tuple[float, float]], wall_s: float
    ) -> str:
        """Returns HTML that gives what a kWh costs. `hours` are the forecast's that are not over."""
        expected = hours[0][1] if hours and hours[0][0] <= wall_s else None
        cost, level = escape(self.per_kwh(price + self.fee)), self.level(price)
        if not is_live:
            last = f"<p class=faint>The last was {cost} per kWh.</p>"
            return f"<p class=old><strong>No price now</strong></p>{last}"
        now = f'<p><strong>{cost}</strong> per kWh <span class="tag {level}">{_KEY[level]}</span></p>'
        if expected is not None and abs(price - expected) > self.spread:
            side, forecast = "above" if price > expected else "below", self.per_kwh(expected + self.fee)
            now += paragraph(f"That is well {side} the {forecast} that was expected, so plans may change")
        fee = f"The price includes a fee of {self.per_kwh(self.fee)}. Exports earn {self.per_kwh(price)}."
        return now + f"<p class=faint>{escape(fee)}</p>" * bool(self.fee)

    def forecast(self, hours: Iterable[tuple[float, float]]) -> str:
        """Returns a chart, from when each hour starts and the market's price in it."""
        bars = [Bar(starts_at, price + self.fee, self.level(price)) for starts_at, price in hours]
        if not bars:
            return "<p class=faint>There is no forecast yet. It takes about a day of prices to make one.</p>"
        low, high = (pick(bars, key=lambda bar: bar.value) for pick in (min, max))
        times = (
            f"lowest around {local_clock(low.starts_at)}, and highest around {local_clock(high.starts_at)}"
        )
        summary = f"<p>It should be {times}.</p>" if low.style != high.style else ""
        return chart("Expected price per kWh", bars, self.per_kwh, _KEY) + summary
