"""Which fields of a form its sender meant to choose.

A browser sends them all, and one that was not edited may be older than a choice made on another phone. So
each comes with the text that it showed. The page's script leaves that out for a field that was typed in.
"""

from collections.abc import Mapping

from hushgrid.devices.choices import as_text
from hushgrid.devices.saved_choices import Value

SHOWN = "shown:"
"""With a control's key after it, this names the hidden field that holds what the control showed."""


def meant(form: Mapping[str, str], present: Mapping[str, Value]) -> dict[str, str]:
    """Returns the edited fields. A form that has none confirms those that still show the `present` value."""
    fields = {key: text for key, text in form.items() if not key.startswith(SHOWN)}
    edited = {key: text for key, text in fields.items() if text != form.get(SHOWN + key)}
    return edited or {key: text for key, text in fields.items() if text == as_text(present.get(key, text))}
