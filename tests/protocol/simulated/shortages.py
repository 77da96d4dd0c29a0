"""A generator whose ramp is too slow for a step in demand."""

from hushgrid.devices.models.generator import CostCurve, Generator

UNIT = Generator(max_kw=500.0, ramp_kw_per_min=4.0, cost=CostCurve(100.0, 40.0))
REACH_KW, PERIOD_S, LIMITS = 20.0, 300.0, (-1000.0, 17_500.0)
