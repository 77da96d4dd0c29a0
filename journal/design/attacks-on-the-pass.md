# Attacks on the prepared pass

**The problem.** The attacks knew running sums, recovery facts and repairs, which are gone.

**Listening.** Branches nest, so a coalition's knowledge is a partition of hosts into known sums. Joining those along secret edges gives every exact reading. A least-squares estimator was dropped: at these mask sizes it is that group sum.

**Cheating.** A referee notes each host's seeds and inputs, checks every message against them, and eliminates masks, seals and blurs exactly. Rebuilding seeds from the log was rejected, since restarts and replays make it ambiguous.

**A leak, mended.** Each fall of an input is a square. Where only two homes respond between two prices, the exact total's fall is a sum of two squares, which can be factored. The judge counted two homes read in an ordinary game of 64, with no auditor's key.
Four roots a price would cure it at four times the proof. The prover adds a secret falling dither of under 2.3e-10 kW instead. It is keyed by the pass and not the plan, or one seal would cover two inputs.

**A wrong guess.** We expected homes that crash after their branch to be read often by operator and auditor. None was: such a home is dropped only for a key that it owes, and that edge stays secret.
