"""A bar for each hour ahead, with a scale and a key, as SVG."""

from collections.abc import Callable, Mapping, Sequence
from html import escape
from typing import NamedTuple

from hushgrid.services.web.document import clock

_WIDTH, _HEIGHT = 330, 84
_MARGIN = 8
_TIMES_HEIGHT = 18
_LETTER_WIDTH = 6.6
_LABEL_EVERY = 6


class Bar(NamedTuple):
    starts_at: float
    value: float
    style: str


def chart(caption: str, bars: Sequence[Bar], in_words: Callable[[float], str], key: Mapping[str, str]) -> str:
    """`in_words` writes a value with its unit, and `key` says what each style of bar means."""
    top, bottom = max(0.0, *(bar.value for bar in bars)), min(0.0, *(bar.value for bar in bars))
    top = top if top > bottom else 1.0

    def y_of(value: float) -> float:
        return _MARGIN + _HEIGHT * (top - value) / (top - bottom)

    middle = 0.0 if min(top, -bottom) > (top - bottom) / 6 else (top + bottom) / 2
    ticks = {value: in_words(value) for value in (top, middle, bottom)}
    left = _MARGIN + _LETTER_WIDTH * max(map(len, ticks.values()))
    width = (_WIDTH - left) / len(bars)
    shapes = [
        f'<path d="M{left:.1f} {y_of(value):.1f}H{_WIDTH}"/>'
        f'<text class=scale x="{left - 4:.1f}" y="{y_of(value) + 4:.1f}">{escape(text)}</text>'
        for value, text in ticks.items()
    ]
    height = _MARGIN + _HEIGHT + _TIMES_HEIGHT
    for place, (starts_at, value, style) in enumerate(bars):
        x = left + place * width
        size = f'width="{width - 1.5:.1f}" height="{abs(y_of(value) - y_of(0)):.1f}"'
        title = f"<title>{escape(in_words(value))}</title>"
        shapes.append(f'<rect class={style} x="{x:.1f}" y="{y_of(max(value, 0)):.1f}" {size}>{title}</rect>')
        if place % _LABEL_EVERY == 0 and x + 5 * _LETTER_WIDTH < _WIDTH:
            place_and_time = f'x="{x:.1f}" y="{height - 3}" data-at={starts_at:.0f}'
            shapes.append(f"<text {place_and_time}>{clock(starts_at)}</text>")
    used = {bar.style for bar in bars if bar.value}
    keys = "".join(f"<li><i class={style}></i>{escape(text)}" for style, text in key.items() if style in used)
    frame = f'viewBox="0 0 {_WIDTH} {height}" role=img aria-label="{escape(caption)}"'
    return (
        f"<figure><figcaption>{escape(caption)}</figcaption>"
        f"<svg {frame}>{''.join(shapes)}</svg><ul class=key>{keys}</ul></figure>"
    )
