# Only measured power counts

## The problem

The guard worked out the room from the meter, but took each command as obeyed until the device's own reading said otherwise.
Independent tests kept houses over their fuse for 26 s, 269 s, and without end (Q1, Q2, V1), while the meter showed it each second.

## The rule

The first cut is still the best guess, since it is nearly always right and costs nothing more. Two checks stand behind it:

- `overloads.py` holds the readings themselves against the limits. After 10 s over, or at a second overload, the meter is read in the worst way. After 10 s, devices that have not shown their cut are doubted.
- `guard.py` counts a stuck device at its reading, and cuts the others. The stuck one is still told its cut.

| option | why not |
|---|---|
| Always read the meter in the worst way | A charger that reports every 30 s would be cut each time that it starts |
| Read it so at every reading that is over | A car takes up to 5 s to obey, and would be cut again each second meanwhile |
| Only take a device's excess off the room, as before | The same device is cut again, by that excess each 10 s: by arithmetic, 50 s for a stuck 5 kW battery that is 1 kW over |
| Treat a stuck device as fixed load | It is then told what it draws, seems to obey, and gets its room back |
| Start a car only once the battery is seen to give | Every such gate would cut a sound car. The cost of doing without is 10 s over, once, for a battery that gives nothing |

These were weighed and not built.

## What failed

- **Trusting a device again a minute after its last miss.** A battery that stored nothing looked obedient once the panels were cut. The envelope was passed for 133 s of 900. Now it must be seen to move.
- **Counting all stuck devices at once.** A car that had been cut for a lost battery was doubted before its next reading, and so got its old command back: 78 s over. Now each keeps the cut that it got for those before it, which gives at most 12 s.
- **Taking the power of a device that the meter may include off the room.** A battery's own reading then fed back, and two of twelve random homes reached 12 to 13 kW on a fuse of 9. Now such a device only makes no room.

## A ceiling or a proportion

One command can't tell them apart. Assuming a ceiling costs a car on one phase a third wrong interval. Assuming a proportion scales up cuts.
So the command that is known to give the most is kept for that power, and a lower one is passed on as it is until it has shown which.

## What it gives, and costs

`tests/devices/test_whole_houses.py` judges random houses by what they draw. CI plays 24 for the limits. Its first wide run also showed a battery with modes that stored another battery's output, 2.7 kW off with no report. That is now reported, and not prevented. It also showed a late car that ignored its cut and was never blamed, 8.5 kW off, since its duty excused it. A duty that was cut now excuses nothing.

- In doubt a house is cut by more than it need be, for a minute.
- A device that is weak in proportion draws too little in its first interval at a lower setpoint.
- No message changes. The notes that a home keeps gain keys, which 0.3.0 ignores.
