"""The faults of a scenario."""

import msgspec


class Faults(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    seed: int = 0
    agent_churn: float = 0.0
    host_churn: float = 0.0
    loss: float = 0.0
    duplicate: float = 0.0
    reorder: float = 0.0
    delay_ms: float = 0.0
    jitter_ms: float = 0.0
    slow_hosts: int = 0
    slow_delay_ms: float = 0.0
