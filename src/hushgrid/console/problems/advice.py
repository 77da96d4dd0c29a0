"""For each kind of problem: what to call it, what it usually costs, and what to do about it."""

from typing import Literal, NamedTuple

ProblemCode = Literal[
    "ledger_unreachable",
    "ledger_diverged",
    "ledger_damaged",
    "ledger_replica",
    "ledger_key_shared",
    "overdue",
    "no_price_yet",
    "stale",
    "over_limit",
    "meter_stale",
    "prices_missing",
    "nominations_lost",
    "relief_failing",
    "no_day_ahead",
    "posts_damaged",
    "posts_revoked",
    "control_failed",
    "ven_failing",
    "participation_low",
    "share_lowered",
    "low_share",
    "coordinator_silent",
    "coordinator_blocked",
    "directory_conflict",
    "no_auditor",
    "auditor_blocked",
    "auditor_replica",
    "broker_down",
    "broker_cut_off",
    "concentrator_down",
    "false_total",
    "gossip_unused",
    "hosts_cut_off",
    "hosts_gone",
    "hosts_slow",
    "hosts_misbehaving",
    "host_disks_damaged",
    "other_protocol",
    "generator_lost",
    "generators_not_acting",
    "homes_not_acting",
    "out_of_balance",
    "record_refused",
    "price_unchecked",
]


class Advice(NamedTuple):
    title: str
    cost: str
    action: str


ADVICE: dict[ProblemCode, Advice] = {
    "ledger_unreachable": Advice(
        "Ledger unreachable",
        "What is shown may be out of date, and no control can be posted from here.",
        "Check the ledger's members and the path to them, or use another coordinator's console.",
    ),
    "ledger_diverged": Advice(
        "Ledger rolled back",
        "Hosts may hold records that the ledger has lost.",
        'Find out who restored or replaced the store. See "The ledger" in the runbook.',
    ),
    "ledger_damaged": Advice(
        "Ledger damaged",
        "The history can't be verified or exported past the damage.",
        'Run `hushgrid ledger verify`, and see "Damage" in the runbook.',
    ),
    "ledger_replica": Advice(
        "Ledger copy needs attention",
        "The ledger may have fewer good copies than it should.",
        'Check that disk or member, and see "Damage" in the runbook.',
    ),
    "ledger_key_shared": Advice(
        "Ledger key shared",
        "A coordinator that is revoked can still hold up the ledger.",
        'Give each its own key: see docs/ledger.md, under "Who may write".',
    ),
    "overdue": Advice(
        "Record overdue",
        "Devices hold their last setpoints, marked stale, and this console reissues the last schedule.",
        "Mend any other alarm first. Then check that a coordinator is running, and leads.",
    ),
    "no_price_yet": Advice(
        "No price yet",
        "Devices are still on the last schedule. With no price by the deadline, this interval is stale.",
        "Bring the missing hosts back: look under Hosts and Services.",
    ),
    "stale": Advice(
        "Stale interval",
        "The previous schedule is held, and drifts from what homes really need.",
        'Mend any other alarm first. If it goes on, see "A stale interval" in the runbook.',
    ),
    "over_limit": Advice(
        "Over the limit",
        "The schedule can't be met within what the connection or the island can carry.",
        "Bring back any generator that is out, or shed load. For an export, cut generation.",
    ),
    "meter_stale": Advice(
        "Meter silent",
        "The true import may be off the schedule.",
        "Check the grid meter, and whatever posts its readings.",
    ),
    "prices_missing": Advice(
        "Wholesale prices missing",
        "The market may clear at a price that the cooperative does not really pay.",
        "Post the wholesale prices again.",
    ),
    "nominations_lost": Advice(
        "Schedule lost",
        "Those periods clear with no nomination, or with an older one.",
        "Post the schedule again, or withdraw it.",
    ),
    "relief_failing": Advice(
        "Substation not relieved",
        "It may be overloaded. Its homes give up no more than the premium is worth.",
        "If it stays over, relieve it another way.",
    ),
    "no_day_ahead": Advice(
        "No day-ahead prices",
        "Homes plan on a forecast from past days, or on none, and so save less.",
        "Ask the board to keep the auditor's `day_ahead` file up to date. Its log names any fault there.",
    ),
    "posts_damaged": Advice(
        "Posts damaged",
        "Only what the coordinators had copies of still stands.",
        "Check who can write to the store. Post the prices again, and any control that no record lists.",
    ),
    "posts_revoked": Advice(
        "Posts revoked",
        "The market clears without those prices or controls.",
        "Make the true ones again at another console, and check the controls that records already list.",
    ),
    "control_failed": Advice(
        "Change not in force", "The market clears as if it had never been made.", "Make it again."
    ),
    "ven_failing": Advice(
        "Supplier's events not followed",
        "A peak event that the supplier asks for may not be called, or one that it withdraws may still run.",
        "Check [http.ven] and the board's programme, and call or cancel the event yourself meanwhile.",
    ),
    "participation_low": Advice(
        "Many homes left out",
        "Their devices get no new setpoints, and their load is not in the schedule.",
        "Look under Hosts and Services for what the missing homes have in common.",
    ),
    "share_lowered": Advice(
        "Least share lowered",
        "Fewer homes hide each other in a total.",
        "Once the outage is over, ask the board to run `hushgrid enroll DIR outage --end`.",
    ),
    "low_share": Advice(
        "Low share used",
        "Fewer homes hide each other in a total. Once no intervals are left, an outage makes each one stale.",
        "If an outage may outlast them, ask the board to run `hushgrid enroll DIR outage --min-share 0.45`.",
    ),
    "coordinator_silent": Advice(
        "Coordinator silent",
        "It clears nothing, and this console knows nothing of the hosts. Any other can lead.",
        "Check its process and its disk, or use another coordinator's console.",
    ),
    "coordinator_blocked": Advice(
        "Coordinator blocked",
        "Unless another coordinator leads, no interval is cleared.",
        "Mend the cause that it gives. Its log has more.",
    ),
    "directory_conflict": Advice(
        "Directory conflict",
        "The authority's latest changes, revocations included, are not in force.",
        "Whoever holds the authority must run `hushgrid enroll DIR recover`.",
    ),
    "no_auditor": Advice(
        "No auditor",
        "The lead goes to a coordinator that can reach one. If none can, the last schedule is held.",
        "Mend the path from this coordinator, or ask whoever runs the auditor to start it.",
    ),
    "auditor_blocked": Advice(
        "Auditor blocked",
        "Every interval is stale, and the last schedule is held.",
        "Tell whoever runs the auditor.",
    ),
    "auditor_replica": Advice(
        "Auditor replica down",
        "Any other can serve in their place, but there are fewer to spare.",
        "Tell whoever runs the auditor.",
    ),
    "broker_down": Advice(
        "Broker down",
        "Hosts may miss an interval as they move, and their pair has no spare.",
        "Start them, or mend the path to them.",
    ),
    "broker_cut_off": Advice(
        "Broker cut off",
        "Their hosts are left out until they have moved.",
        "Mend the route between the brokers.",
    ),
    "concentrator_down": Advice(
        "Concentrator down",
        "The other servers carry more, so clearing may be slower.",
        "Start them, mend their paths to this coordinator and to the auditor, or retire them.",
    ),
    "false_total": Advice(
        "False total",
        "That total is in no record, but the server that gave it can't be trusted.",
        'Stop that server, and see "Concentrators" in the runbook.',
    ),
    "gossip_unused": Advice(
        "Gossip not used",
        "It uses the tree, which gives the same totals.",
        "Remove that setting from its config.",
    ),
    "hosts_cut_off": Advice(
        "Hosts cut off",
        "They are left out while that lasts.",
        "If it happens again, have their software checked, or ask the board to revoke them.",
    ),
    "hosts_gone": Advice(
        "Hosts not connected",
        "Their devices hold their last setpoints, and then run on their own defaults.",
        "Check their power and their links. They rejoin by themselves, unless they are revoked.",
    ),
    "hosts_slow": Advice(
        "Hosts slow or silent",
        "They were left out of the latest interval.",
        "Check that they are running, and then their links, load and disks. They try again at each gate.",
    ),
    "hosts_misbehaving": Advice(
        "Hosts sitting out or misbehaving",
        "They were left out of the latest interval.",
        "If it goes on, ask their owners what the home's page, or the host's log, says.",
    ),
    "host_disks_damaged": Advice(
        "Host disks damaged",
        "Nothing so far, but those disks may be failing.",
        "Ask their owners to check the disks.",
    ),
    "other_protocol": Advice(
        "Hosts on another protocol",
        "They get no new setpoints.",
        "Upgrade the hosts or the servers that it names.",
    ),
    "generator_lost": Advice(
        "Generator lost",
        "The market can't call on that supply.",
        "Check the generator's host. If the stop is planned, take the generator out.",
    ),
    "generators_not_acting": Advice(
        "Generator not following",
        "The schedule counts on power that may not be there.",
        "Cover that power, and check the generators and their hosts. Take out any that can't run.",
    ),
    "homes_not_acting": Advice(
        "Many homes not following", "The real load may be off the schedule.", "Look at their hosts' logs."
    ),
    "out_of_balance": Advice(
        "Schedule out of balance",
        "Supply will not meet demand.",
        "The coordinator's software is faulty. Stop it, so that another leads.",
    ),
    "record_refused": Advice(
        "Devices refuse the record",
        "What is shown is not what those devices do.",
        "If that is most of the hosts, the leader is faulty: stop it.",
    ),
    "price_unchecked": Advice(
        "Price not checked by devices",
        "Only the auditor vouches for this price.",
        'If this goes on, suspect the leader, and see "Devices disagree" in the runbook.',
    ),
}

CURES_FOR_STALE = {
    "shortage": "Bring more generation in, or shed load.",
    "surplus": "Take a generator out, or have one lower its least output.",
    "too_few_homes": "Bring the missing hosts back: look under Hosts and Services.",
    "prices_lost": "Post the wholesale prices again, or restore a backup that has the newest.",
    "no_auditor": "Tell whoever runs the auditor.",
    "auditor_refused": "Ask whoever runs the auditor what its log says.",
}
"""By a stale record's reason."""
