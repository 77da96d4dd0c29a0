"""The arithmetic of a pass: masks, cover, the plan, the tally, finding liars, and the ratio. No I/O."""
