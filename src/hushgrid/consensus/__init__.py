"""The arithmetic of a pass: masks, running sums, roll call, ratio, recovery and certificate. No I/O."""
