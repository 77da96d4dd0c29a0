"""The units of power and price, as people write them. A unit with any word that is not listed is unknown."""

import re

_FILLERS = {"in", "max", "maximum", "min", "minimum", "optional", "required", "net"}
_KILOWATTS = {"kw", "kilowatt", "kilowatts"}
_OF_POWER = {"ac", "peak", "per", "home"}
_OF_PRICES = {"per", "pro", "price", "spot", "day", "ahead", "wholesale", "ex", "excl", "incl", "vat", "tax"}
_IN_A_MWH = {"wh": 1e6, "kwh": 1e3, "mwh": 1.0}
_HUNDREDTHS_TEXT = """
    c ct cts cent cents centime centimes cêntimos céntimos eurocent eurocents ¢ p pence gbx öre øre ore
    rp rappen snt sentti gr grosz groszy
"""
_WHOLES_TEXT = """
    € $ £ ¥ ₹ ₩ ₺ ₴ ₪ a$ au$ c$ ca$ nz$ r$ us$ euro euros dollar dollars pound pounds kr fr zł kč ft lei
    aed afn all amd aoa ars aud awg azn bam bbd bdt bgn bhd bif bmd bnd bob brl bsd btn bwp byn bzd cad cdf
    chf clp cny cop crc cup cve czk djf dkk dop dzd egp ern etb eur fjd fkp gbp gel ghs gip gmd gnf gtq gyd
    hkd hnl htg huf idr ils inr iqd irr isk jmd jod jpy kes kgs khr kmf kpw krw kwd kyd kzt lak lbp lkr lrd
    lsl lyd mad mdl mga mkd mmk mnt mop mru mur mvr mwk mxn myr mzn nad ngn nio nok npr nzd omr pab pen pgk
    php pkr pln pyg qar ron rsd rub rwf sar sbd scr sdg sek sgd shp sle sos srd ssp stn syp szl thb tjs tmt
    tnd top try ttd twd tzs uah ugx usd uyu uzs ves vnd vuv wst xaf xcd xof xpf yer zar zmw
"""
_HUNDREDTHS, _WHOLES = set(_HUNDREDTHS_TEXT.split()), set(_WHOLES_TEXT.split())


def words_of(text: str) -> list[str]:
    """Returns its words, numbers and signs, in lower case and without punctuation."""
    return re.findall(r"[^\W\d_]+\$?|\d+|[^\w\s.,;:/()\[\]-]", text.casefold())


def names_kilowatts(words: list[str]) -> bool:
    return fits_kilowatts(words) and not _KILOWATTS.isdisjoint(words)


def fits_kilowatts(words: list[str]) -> bool:
    """Returns whether these words can stand beside a power in kW without changing it."""
    return {*words} <= _KILOWATTS | _OF_POWER | _FILLERS


def factor_to_mwh(unit: str) -> float | None:
    """Returns what turns a price in a unit such as ct/kWh into whole money per MWh.

    It is None if the text says nothing of that, as `EUR` does. An unknown unit raises `ValueError`.
    """
    words = {*words_of(unit.replace("GBp", "pence"))} - _OF_PRICES - _FILLERS
    per = [*words - _WHOLES - _HUNDREDTHS]
    if words <= _WHOLES:
        return None
    if len(per) != 1 or per[0] not in _IN_A_MWH:
        raise ValueError(f"{unit[:40]!r} is not a known unit of price, such as EUR/MWh, EUR/kWh or ct/kWh")
    if _is_in_doubt(unit, words):
        raise ValueError(f"{unit[:40]!r} may be whole money or hundredths: write it as EUR/kWh or ct/kWh")
    return _IN_A_MWH[per[0]] / (100 if words & _HUNDREDTHS else 1)


def names_hundredths(text: str) -> bool:
    return not _HUNDREDTHS.isdisjoint(words_of(text.replace("GBp", "pence")))


def _is_in_doubt(unit: str, words: set[str]) -> bool:
    """A `p` is pence only in `p/kWh`: it is also short for "per", and `P` for pesos. `c$` may be cents."""
    rests_on_p = words & _HUNDREDTHS == {"p"}
    return (rests_on_p and (words != {"p", "kwh"} or "P" in re.findall(r"\w+", unit))) or "c$" in unit
