# Backup neighbours in a cell that grows

## The problem

A pass steps over seven absent hosts on each ring, so that the operator can't choose a home's neighbours. Homes that are enrolled and have yet to run fill those places: [N894](../bugs/N894-a-huge-batch-takes-the-cover.md).
No host knows who has run. Only the auditor does.

## Options

These ran in the simulator.

| option | 14 running, 200 new in one batch | in batches of 20, or one by one | 6 running, 3 of 400 new started |
|---|---|---|---|
| A second list from before a batch of over twice the cell, if both ends have it | fresh | `too_little_cover` | 0 of 3 take part |
| **A list for each tripling, if either end has it** | fresh | fresh | 3 of 3 |

Two more were not built. Stepping over any number of hosts gives the operator a free choice for every home. A list of new homes that the auditor signs needs new messages, before the gate.

## The cost

If a few running homes are to cover any of many new ones, each must accept many as neighbours. So a home of the cell's first third can be given one of about 24 hosts each way in a ring, and not 8. One of its first ninth can be given one of 72, and the first few dozen anyone.
An operator that surrounds a home so gets its sealed row. It can already get that by calling the home absent once it has the masked one, so the seal is what hides the home in both cases.
A cell that was enrolled at once has the same graph as before, and so does any pass in which no eight hosts in a row are absent.

Under protocol 10 the graph is that of 0.3.0 again. By reading, the first option was unsafe there: an added edge can give a pair of hosts an earlier layer, and so a mask of another size than a host of 0.3.0 draws.
