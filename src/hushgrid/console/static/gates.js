// When gates close, so that a question gives the times that will be used.

let health;

export const followGates = (newest) => (health = newest);

export const gateOf = (interval) => health.newest.gate_closed_at + (interval - health.newest.interval) * health.period_s;

// The first gate from that time on. A time that is only `slack` periods after a gate stands for that one.
export function gateFrom(at, slack = 1 / 300) {
  if (!health.newest || !health.period_s) return at;
  return gateOf(Math.ceil((at - gateOf(0)) / health.period_s - slack - 1e-6));
}

// The next gate to close, or so many after it.
export const nextGate = (later = 0) => gateFrom(health.at, 0) + later * (health.period_s ?? 0);
