"""The ramp limit, nominations and the plan, in weeks of real prices. See docs/closed-loop.md."""
