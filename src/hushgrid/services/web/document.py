"""The frame of a page of cards. It works without scripts, which only keep it up to date."""

import time
from collections.abc import Iterable
from html import escape
from importlib import resources

ASSETS = {"page.css": "text/css", "page.js": "text/javascript"}
"""The media type of each file that the frame loads."""


def asset(name: str) -> bytes:
    return (resources.files(__package__) / "static" / name).read_bytes()


def document(title: str, body: str, assets_at: str = "", error: str = "") -> str:
    alert = f"<p class=problem role=alert id=error>{escape(error)}</p>" if error else ""
    return (
        f"<!doctype html><html lang=en><meta charset=utf-8><title>{escape(title)} · hushgrid</title>"
        '<meta name=viewport content="width=device-width, initial-scale=1"><link rel=icon href="data:,">'
        f'<link rel=stylesheet href="{assets_at}/page.css"><script defer src="{assets_at}/page.js"></script>'
        f"<header><h1>{escape(title)}</h1>{alert}</header>{body}</html>"
    )


def live(cards: Iterable[str], if_lost: str, every_s: int, advice: str = "") -> str:
    """Returns cards that the script keeps fresh. Whenever it can't, it greys them and says `if_lost`."""
    lost = f"<p id=lost role=status hidden><b>{if_lost}</b> What you see is from <span></span>. {advice}</p>"
    return f"{lost}<main data-live={every_s}>{''.join(cards)}</main>"


def card(name: str, title: str, parts: Iterable[str], style: str = "") -> str:
    return f'<section id="{escape(name)}" class="{style}"><h2>{escape(title)}</h2>{"".join(parts)}</section>'


def paragraph(text: str, style: str = "") -> str:
    """Returns any text as a sentence, or nothing for no text."""
    if not text:
        return ""
    sentence = text[0].upper() + text[1:] + "." * (text[-1] not in ".?!")
    return f"<p{f' class={style}' if style else ''}>{escape(sentence)}</p>"


def details(name: str, summary: str, html: str) -> str:
    """Returns what a tap opens. By its name, the script keeps it open."""
    return f'<details id="{escape(name)}"><summary>{escape(summary)}</summary>{html}</details>'


def clock(at: float) -> str:
    return time.strftime("%H:%M", time.localtime(at))


def local_clock(at: float) -> str:
    """Returns HTML. On a page that names its time zone, the script puts it in the reader's."""
    return f"<span data-at={at:.0f}>{clock(at)}</span>"


def local_day(at: float) -> str:
    """Returns the date as HTML, which the script treats as it does a `local_clock`."""
    return f"<span data-day={at:.0f}>{time.strftime('%a %d %b', time.localtime(at))}</span>"


def zone_name() -> str:
    """Returns the short name of this machine's time zone, such as CET."""
    return time.strftime("%Z")


def zone_note() -> str:
    """Returns HTML that names the zone of the page's times."""
    return f"Times are in <span id=zone>{zone_name()}</span>."


def ago(seconds: float) -> str:
    if seconds < 120:
        return "a minute ago" if seconds >= 60 else "less than a minute ago"
    return f"{seconds / 60:.0f} minutes ago" if seconds < 7200 else f"{seconds / 3600:,.0f} hours ago"
