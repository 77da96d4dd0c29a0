"""The swarm: a load generator that plays thousands of homes in a process. docs/swarm.md is its manual.

    __main__, swarm      a process: its loop, and the homes that it starts and crashes
    box                  a home's machine: its timers, its disk, and its stalls
    broker, contacts     its connection, and its sessions
    home, home_pass,     what it answers to each message
    own_price
    keys, cell           what it is enrolled with, and what the homes of one cell share
    journal              the setpoints and prices, for `hushgrid check`
    native/, build       what is done for each packet, and the arithmetic of a bid

Its proofs and signatures give their keys away, so no real home's key may ever reach it.
"""
