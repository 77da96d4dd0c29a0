"""The swarm: a load generator that plays thousands of homes in a process. docs/swarm.md is its manual.

    __main__, swarm, load    a process: the homes that it starts and crashes, and what they cost it
    native/, build, views    what a home does in each interval, and what that is told by Python
    home                     its other answers
    box, broker, contacts    its machine, its connection and its sessions
    keys, cell               its keys, and what the homes of one cell share
    journal                  the setpoints and prices, for `hushgrid check`

Its proofs and signatures give their keys away, so no real home's key may ever reach it.
"""
