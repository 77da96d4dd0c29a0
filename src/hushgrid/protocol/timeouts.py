"""Every timeout of the protocol. None can make an answer wrong: each trades time against leaving someone out.

Names that end in `_S` are seconds. Within a pass, most follow from one setting, `silence_s`, by way of the
*timeout* and the *heartbeat* that the announcement carries. The first group are defaults for a coordinator's
`[tuning]`.
"""

SILENCE_S = 1.0
TAKEOVER_S = 2.0
REJOIN_S = 15.0
START_S = 120.0
DELIVERY_S = 10.0

# A pass's own timeout and heartbeat.

SILENCE_S_A_HOST = 1e-3  # at least, since one thread hears every host's heartbeats
HEARTBEATS_IN_A_SILENCE = 10
SHORTEST_HEARTBEAT_S = 0.001
SILENCES_IN_A_TIMEOUT = 2
LONGEST_TIMEOUT = 4  # times the usual, after passes that were too thin
SHORT_TIMEOUT = 0.15  # the share that is left for a host that has lately used all of it
FULL_TIMEOUT_EVERY = 3  # intervals, even so: a host that is only a little slow could never meet the short one
STEPS_A_PHASE = 16  # besides one a round: making the inputs, hearing, closing the sums, and much slack
_STEP_S_A_CELL = 2.5e-7

# A device, in a pass.

HEARTBEATS_FOR_A_DEAD_LINK = 3  # one that has timed out before
HEARTBEATS_A_ROUND = 2  # a lost frame is made good by the next heartbeat
OWN_TIME_FACTOR = 2  # a neighbour may be three times as slow as this host
HEARTBEATS_IN_A_STALL = 3  # after so long away, it asks whether its roll call still stands
DISK_TIMEOUTS = 5  # after so many on its disk, it falls silent
SPREAD_EVERY_S = 0.01  # it passes a tree's ratio on in batches, or every frame would set off six more

# A device, between passes.

IDLE_TICK_S = 0.5
RECORD_SLACK_S = 2.0  # after a deadline, before it holds
STALL_MEMORY_S = 10.0
CLOCK_SLACK_S = 10.0  # a wall clock further than this from the market's is not believed, at any node
FREEZE_SHARE = 0.25  # of a period, at most: how far from its own gate a host freezes its bids
LEAST_TO_FREEZE_S = 5.0  # after the gate, however short the period
MOST_TO_FREEZE_S = 30.0

# The leader's failure detector.

NORMAL_GAP = 0.2  # of a silence: two heartbeats
CROWD_FACTOR = 4  # lateness stands out at so many times that of the promptest third
OVERDUE_FACTOR = 2  # twice what a host allows a neighbour, since it may itself have been kept waiting
WIDE_PASS = 100  # columns; beyond it, allow for hosts that share cores waiting for each other's steps
LONG_PASS = 3  # silences; beyond them ...
LONG_PASS_SHARE = 0.25  # ... this share of the time is allowed
LONGEST_SILENCE = 10  # times the usual, when most hosts fall silent at once
DETECT_EVERY_S = 0.02
DETECT_EVERY_S_A_HOST = 1e-5

# Sending again.

HEARTBEATS_BEFORE_A_POLL = 1.25
HEARTBEATS_BETWEEN_RESENDS = 0.25
FIRST_RESEND_S = 0.15  # of a summons, a directory or a record
RESEND_GROWTH = 1.3
LONGEST_RESEND_S = 5.0
ASK_FOR_CHECK_S = 0.5  # before the first, for a price check that a host has promised
LEDGER_RETRY_S = 0.2
AUDITOR_ANSWERS_WITHIN_S = 1.0  # or health says that it does not
SEALED_TOTALS_SAVED_WITHIN_S = 1.0  # or they are opened all the same

# The leader, between passes.

LEADER_TICK_S = 0.05
MUSTER_EVERY_S = 0.25
LONGEST_MUSTER_PAUSE = 4  # times that, after passes that were too thin
GOSSIP_SHARE = 0.2  # of the deadline; after that, passes use the tree
LAST_GOSSIP_SHARE = 0.4  # and one that is still gossiping is dropped
REDIAL_S = 10.0  # after a power loss, hosts take up to this long to notice that their link is dead
PAUSE_S = 3.0  # away for longer than this, it may have missed hosts that dialled
SUMMON_EVERY_S = 3.0
SUMMON_EVERY_S_A_HOST = 1e-3
PROMPT_HELLO_S = 8.0  # or its reading of the clock is too old to use
CLOCK_VOTE_S_A_HOST = 1e-4  # between two votes
ACTS_WITHIN_S = 2.0  # or a generator raises the alarm

# Who leads.

CAMPAIGN_EVERY_S = 0.3
LEAD_UNCONFIRMED_S = 5.0
SURELY_LEADS_S = 1.5  # less than the lease
PING_ANSWER_S = 1.0
PING_AGAIN_S = 0.5
OFFER_ARRIVES_S = PING_ANSWER_S + 1.5
OFFER_STANDS_S = 3.0
LONGEST_DOUBT_S = 5.0
DOUBT_EVERY_S = 0.1
HANDED_OVER_FOR_S = 300.0  # for so long, a coordinator must reach far more to get the lead back


def step_s(agents: float, columns: int) -> float:
    """The longest that one step of a pass takes for so many agents."""
    return _STEP_S_A_CELL * columns * max(0.0, agents)
