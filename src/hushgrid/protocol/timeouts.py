"""What hosts and the leader both allow a busy host, so that neither gives up on one that the other awaits."""

SHORT_TIMEOUT = 0.15
"""The share of the usual timeout that is left for a host that has lately used all of it."""
STEPS_A_PHASE = 16
"""Besides one for each round: making the inputs, hearing neighbours, closing the sums, and much slack."""

_STEP_S_A_CELL = 2.5e-7


def step_s(agents: float, columns: int) -> float:
    """The longest that one step of a pass takes for so many agents."""
    return _STEP_S_A_CELL * columns * max(0.0, agents)
