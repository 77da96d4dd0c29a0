# Lanes of the outside check

| old test | promise | what guards it now |
|---|---|---|
| `false_power` | A false power moves no price (B1, B2, D2) | `lying_members`, which also asks that the liar is left out and named |
| `forged`, with and without terms | A forged total is refused, and each device works out a true price (B15) | `forged` and `unproved`. The auditor now works out the terms itself. Each lie lasts one interval, not four |
| `weak`: 1.8 s in each open round | One slow home holds nobody up (B13) | `weak`: 1.8 s before it saves, and before it proves |
