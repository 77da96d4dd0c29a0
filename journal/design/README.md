# Design decisions

Start with [the prepared pass](prepared-pass.md), [the commit](commit.md) and [the directory](directory-by-cell.md), which describe
today's core. For speed, start with [where the time goes at 400,000 homes](where-the-time-goes.md), which leads to [counted rounds](counted-rounds.md),
[the look](the-look.md), [lasting seeds](lasting-seeds.md), [delivery](delivery.md) and [overload](overload.md). A superseded entry is kept for its options and its mistakes, and says at its top what has replaced it.

## The pass

| entry | subject | superseded |
|---|---|---|
| [One prepared pass, whose total is proved](prepared-pass.md) | Seeds before the gate, three messages after it, and one equation that proves the total | |
| [The look](the-look.md) | A blurred pass over a tenth of the cells places the window, so the fleet is summed once | |
| [Hard markets](hard-markets.md) | A look's margin follows its past errors. Flat markets keep their long ladders | |
| [Fleets on large hosts](large-hosts.md) | One pass sums the whole grid, so a host that stalls is waited for once | |
| [Lasting seeds, and the plan before the gate](lasting-seeds.md) | One `Prepare` and one `Ready` a home, with no new protocol | |
| [Doubt](doubt.md) | Nothing is opened while a missing host may be healthy | |
| [The doubts of the whole fleet](doubts-of-the-fleet.md) | Cells go ahead early, and the leader waits for their missing homes together | |
| [Counted rounds](counted-rounds.md) | One rule for when a host is absent, and trees of one level | in part, by [doubt.md](doubt.md) |
| [The finer rules of timing, cells and clocks](rules-in-detail.md) | The protocol's finer rules, which the manual leaves out | in part, by [counted-rounds.md](counted-rounds.md) |
| [The timing cases under one rule, and those that stay](timing-cases.md) | Which slow homes the one timing rule keeps in, and which it can't | by [counted-rounds.md](counted-rounds.md) |
| [Waits that add up](waits-that-add-up.md) | Simulator seeds in which healthy homes were left out, and why | |
| [New simulator seeds on the fast pass](new-seeds-on-the-fast-pass.md) | The count of 2,000 seeds, four fixes, and why the rest fail | |
| [The prepared pass on real processes](prepared-pass-on-processes.md) | A kill at every step of the pass | |
| [The prepared pass on an overloaded machine](prepared-pass-in-the-field.md) | Why overload cost homes their place, and the cure | |
| [A review of the prepared pass](prepared-pass-review.md) | Lies tried against it on real processes | |
| [Where a clearing's time goes](speed-of-the-pass.md) | The bottlenecks at 50,000 homes | |
| [One sync an interval, from the gate on](one-sync.md) | Taking a slow disk off the second pass, and what its note guards | |
| [Delivering a record in one far trip](delivery.md) | Copies for far homes, one rule for repeats, and one ratio a home | |
| [The published two-scalar method, and why hushgrid does not use it](two-scalar-method.md) | The simpler method that hushgrid descends from, built and measured | |
| [The neighbour graph](graph.md) | Rings that give six edges each way | in part, by [prepared-pass.md](prepared-pass.md) |
| [How masking and ratio consensus interact](masking-and-ratio-consensus.md) | What large masks cost gossip | in part, by [prepared-pass.md](prepared-pass.md) |
| [Gathering in place of gossip](gather-or-gossip.md) | Why totals go up a tree | in part, by [prepared-pass.md](prepared-pass.md) |
| [Cheaper gossip](cheaper-gossip.md) | Fewer neighbours, columns and rounds | in part, by [prepared-pass.md](prepared-pass.md) |
| [Every device reaches the price](own-price.md) | How a ratio reaches every device | in part, by [prepared-pass.md](prepared-pass.md) |
| [Phases in one table](state-machines.md) | Steps that return what to save, send and do | in part, by [prepared-pass.md](prepared-pass.md) |
| [Three secret rounds that never wait, on six edges](secret-rounds.md) | Why three rounds of masks are enough | in part, by [lean-pass.md](lean-pass.md) and [prepared-pass.md](prepared-pass.md) |
| [The lean pass](lean-pass.md) | A pass with no heartbeats, and repair in place of inspection | by [prepared-pass.md](prepared-pass.md) |
| [A thin uplink, a slow disk and a forgetful router](hard-homes.md) | Allowances for slow homes, and one fsync for a save | in part, by [timing-cases.md](timing-cases.md) |
| [One home that hangs or lies](one-bad-home.md) | Limits on waiting, and the first inspection | by [lean-pass.md](lean-pass.md) and [prepared-pass.md](prepared-pass.md) |
| [How long to wait for a silent host](stalled-hosts.md) | Heartbeats and suspicion | by [lean-pass.md](lean-pass.md) and [prepared-pass.md](prepared-pass.md) |
| [Lost, late and duplicated control messages](lost-control-messages.md) | A message that showed gaps | by [lean-pass.md](lean-pass.md) and [prepared-pass.md](prepared-pass.md) |
| [A host gets grace while its silence may be a server's fault](grace.md) | A broker's fault must not change the price | by [doubt.md](doubt.md) |
| [After an outage, the leader waits for the rest](after-an-outage.md) | Why the first totals with enough homes are not taken | |
| [A cell remembers which hosts have stalled, and which never bid](a-hosts-history.md) | A patience that depends on the last pass | in part, by [counted-rounds.md](counted-rounds.md) |
| [Backup neighbours in a cell that grows](backups-in-a-growing-cell.md) | A list of backups for each tripling | |

## The proof

| entry | subject | superseded |
|---|---|---|
| [A commitment and a proof with each bid](proof-of-a-bid.md) | How a bid is held to its rating without being seen | |
| [One key for seals and proofs](one-key-for-seals-and-proofs.md) | Why a host needs no second key | |
| [A review of the proof of a bid](proof-review.md) | A model's attempt to break it | |

## Privacy and the auditor

| entry | subject | superseded |
|---|---|---|
| [One exact set an interval](one-exact-set.md) | Blurred openings, and the price search that they allow | |
| [Is one exact set always enough?](never-stale.md) | The cases most likely to waste that one set | |
| [What the operator can put into a bid](outlook.md) | Why the auditor signs one outlook for all | |
| [A spread that one dear evening does not move](spread.md) | Which prices the outlook leaves out | |
| [Where the auditor keeps its log](auditor-log.md) | Pages, replicas and damage | |
| [What the auditor's log can show](auditor-warnings.md) | Warnings that are seldom false | |
| [The auditor's workers](auditors-workers.md) | Checking proofs on many cores | |
| [Fewer trips between the last total and the record](trips-to-the-auditor.md) | No read before a write, and the quickest replica | |
| [Slow attacks: what a week of totals gives away](slow-attacks.md) | Regression on many intervals' totals | |
| [Attacks on the prepared pass](attacks-on-the-pass.md) | What coalitions learn from today's messages | |
| [Seals, and an auditor with no leader](seals.md) | Why only the auditor can open a total | in part, by [one-exact-set.md](one-exact-set.md) and [prepared-pass.md](prepared-pass.md) |
| [Seals, against an operator that cheats](seals-under-attack.md) | Games against the real hosts and auditor | in part, by [attacks-on-the-pass.md](attacks-on-the-pass.md) |
| [Attacks that won, and attacks that lost](attacks.md) | What leaked before there were seals | by [seals.md](seals.md) and [attacks-on-the-pass.md](attacks-on-the-pass.md) |
| [The price search: short ladders, and few openings](price-search.md) | The search under an allowance of sets | by [one-exact-set.md](one-exact-set.md) |
| [The auditor counts homes by their kind](kinds-of-home.md) | A set needs enough owners of each device | |
| [The board signs how many homes there are of each kind](the-boards-count-of-kinds.md) | Why homes' own claims are not enough | |
| [The share falls by itself in an outage](the-low-share.md) | Going on through a carrier's outage, and what that gives a cheat | |
| [Four proposed fixes that were not built](privacy-left-open.md) | A larger blur, a required count of kinds, the low share after a lost log, and a follower's view of hosts | |
| [Fixes to the board's tools that were not built](the-boards-tools-left-open.md) | Runs of other builds of etcd, and nine proposals that were left | |
| [Budgets for openings, which cost no interval](budgets.md) | Limits on openings that leak only over days | |
| [A coarse residual, where it changes nothing](coarse-residual.md) | Rounding the import to hide homes that were left out | |

## The commit and the ledger

| entry | subject | superseded |
|---|---|---|
| [The auditor's signature is the commit](commit.md) | One signer, in place of the hosts' vote | |
| [A record holds all that is needed to read it](record-lists.md) | Version 6 lists who was enrolled | |
| [`not_acted` rests on the hosts' own receipts](receipts.md) | Why a concentrator can't say who acted | |
| [A shortage's record says how far each generator moves](steps-in-a-shortage.md) | The one case in which a stale device moves | |
| [Reissuing the schedule when no record comes](reissue-at-the-deadline.md) | What clients see in an outage | |
| [Signing what is posted beside the ledger](signed-posts.md) | Prices and controls that a thief in the store can't forge | |
| [Old lists of agents leave etcd](archive.md) | How the ledger stays within etcd's quota | |
| [etcd forgets, when a member does](etcd-data-loss.md) | Members that come back with an old or empty disk | |
| [Two members go on without the third](two-of-three.md) | When two disks can be trusted after a blackout | by the next |
| [Two members wait for the third, or for a person](two-members-wait.md) | Why two disks are never trusted unaided | |
| [A flipped bit in the ledger](ledger-damage.md) | Finding and healing damage in the store | |
| [Who may append](ledger-leadership.md) | Leases and fencing in the store | in part, by [commit.md](commit.md) |
| [Clocks](clocks.md) | The market's time is the middle of three clocks | in part, by [what-devices-are-told.md](what-devices-are-told.md) |
| [Confirmed means that a second machine has it](confirmed.md) | Pending prices, accounts and joins, and the console's time | |
| [A post starts at a gate](posts-start-at-a-gate.md) | Why a late leader takes no later posts | |
| [Posts at the auditor, and keys that are only superseded](posts-at-the-auditor.md) | Prices that outlive a disk or a key | |
| [A mirror of a SQLite ledger at the auditor](a-mirror-at-the-auditor.md) | A second copy of a ledger on one disk | |
| [A replica believes a shared log only as far as it can trace it](tracing-the-shared-log.md) | Noticing that the auditor's etcd was rolled back | |
| [Whose word counts once the servers have lost their past](a-lost-past.md) | Which hosts must answer after both stores are lost | |
| [A home repeats its receipt until a record has it](late-receipts.md) | Paying a home whose receipt was lost | |

## Cells, brokers and links

| entry | subject | superseded |
|---|---|---|
| [Cells](cells.md) | How the fleet is divided | in part, by [directory-by-cell.md](directory-by-cell.md), [record-lists.md](record-lists.md) and [sites-and-failover.md](sites-and-failover.md) |
| [A leader that knows cells, and never homes](quiet-leader.md) | A leader whose work does not grow with the homes | |
| [Where a cell runs, and what a failure costs](sites-and-failover.md) | Sites, first brokers and standbys | |
| [The waits of a lost site](a-lost-site.md) | Which of them run side by side, and which remain | |
| [Summing ahead](summing-ahead.md) | The waits of a fault side by side, and why 20 s is missed | |
| [When the leader is the one that is cut off](handing-over.md) | When a leader makes way | |
| [The broker: homes that only dial out](broker.md) | NATS, with sessions encrypted from end to end | in part, by [revoking-at-brokers.md](revoking-at-brokers.md) |
| [Useless brokers, and idle traffic](useless-brokers.md) | Beacons in place of pings | |
| [What a home costs its brokers and its concentrator](cost-of-a-home.md) | Sparse beacons, the guard's lists, threads, and the way of a message | |
| [Overload costs time, and does not feed itself](overload.md) | Reading before asking again, a queue for hellos, and cells by their hosts | |
| [The work that overload makes](work-that-overload-makes.md) | Rarer echoes, scouts for a crowd, and few far hosts | |
| [A cell that can't work where it is moves](stuck-cells.md) | The concentrator's word, and cells that are far later than the others | |
| [A lost broker](a-lost-broker.md) | How long its cells wait for its homes | |
| [A lost or slow concentrator](a-lost-concentrator.md) | Standbys that keep sessions, when one counts as dead, and moving cells off a slow one | |
| [No look-up of a name is on a clearing's path](names.md) | A dead name server | |
| [Revoking tokens at running brokers](revoking-at-brokers.md) | Revocation with no restart | |
| [How a follower learns that a host has died](dead-hosts-on-a-follower.md) | The guard reports who leaves, since idle homes may say little | |
| [Floods: a budget for each host](floods.md) | Budgets, and a guard beside each broker | |
| [A host heeds few stray packets, even from a server](stray-packets-from-servers.md) | Why a copied coordinator got honest hosts cut off | |
| [Sizes: what one member can make another hold](sizes.md) | Limits on frames | |
| [Links: how frames cross TLS](links.md) | The choice of transport | |
| [The coordinator, when each home is a host](coordinator-scaling.md) | What grew faster than the fleet | by [cells.md](cells.md) and [quiet-leader.md](quiet-leader.md) |
| [Where a host's time goes](host-hot-path.md) | Arithmetic on rows in large hosts | by [prepared-pass.md](prepared-pass.md) and [speed-of-the-pass.md](speed-of-the-pass.md) |

## Enrolment, the directory and releases

| entry | subject | superseded |
|---|---|---|
| [Identity: who may say who a node is](identity.md) | The authority, certificates and rotation | in part, by [commit.md](commit.md) and [directory-by-cell.md](directory-by-cell.md) |
| [Joining: from an invitation to a running home](joining.md) | Invitations and renewal | in part, by [register-in-sqlite.md](register-in-sqlite.md) |
| [What the authority's clock still decides](counters-and-dates.md) | Counters in place of the authority's clock | |
| [The authority as a package, and three faults of a large directory](authority-package.md) | The authority's rules, apart from the command line | |
| [The register in SQLite](register-in-sqlite.md) | Joins that stay fast in a large fleet | |
| [The roll's format, and the layer that will be frozen](rolls-and-the-outer-layer.md) | The plan for the next two | in part, by [directory-by-cell.md](directory-by-cell.md) and [outer-layer.md](outer-layer.md) |
| [The directory by cell, at the nodes](directory-by-cell.md) | Nodes fetch only the parts that change | |
| [How the outer layer skips what it does not know](outer-layer.md) | How two releases talk | |
| [Boxes that update themselves, and cells that switch](self-updating-boxes.md) | Getting a release into homes, and out again | |
| [Members' accounts, and their pay](members.md) | Whose home an agent is, and credits for events | |
| [What a restored authority knows](restoring.md) | Accounts and pay after a restore | |
| [One time zone](time-zone.md) | One zone for terms, events and pay | |
| [Keys to etcd that can always be ended](keys-to-etcd.md) | Revoking a key that a restored authority has forgotten | |

## Hosts and gateways

| entry | subject | superseded |
|---|---|---|
| [What devices are told](what-devices-are-told.md) | A disk alone, or a clock that has jumped, moves no device | |
| [A check for each bid](a-check-for-each-bid.md) | A checksum in place of guesses at damage | |
| [One reader for CSV files, and what it will not guess](one-csv-reader.md) | Files as spreadsheets save them | |
| [One bad row, one agent](bad-bids.md) | Parsing each line by itself, and ratings | in part, by [a-check-for-each-bid.md](a-check-for-each-bid.md) |
| [After a jump of its clock, a host asks three others for the time](time-after-a-jump.md) | Telling a clock that was set from a suspension | |

## Homes and devices

| entry | subject | superseded |
|---|---|---|
| [A home keeps its limits, and bids what it measures](limits-and-measured-bids.md) | The fuse and the envelope always win | |
| [A home's file must give its fuse and what its meter includes](required-facts-of-a-home.md) | No guessing, and a safe case for boxes | |
| [The fuse by the phase](fuse-by-the-phase.md) | Every device counts on the fullest phase | |
| [Chargers: take what is needed, and steer only what has told its time](chargers.md) | OCPP as chargers really speak it | |
| [Generators that start and stop](engines.md) | Who commits a unit, which prices it expects, and outages | |
| [Only a record moves a device](only-a-record-moves-a-device.md) | How a hold keeps clear of a choice in a bid | |
| [Relief for one substation, by steps](relief.md) | A loop of quantities, and how long its homes must hide | |
| [Relief for one substation by one premium: a design that lost](zone-premium.md) | Why a price that is two intervals old can't hold a limit | |
| [SunSpec: read first, and steer second](sunspec.md) | Scanning, hybrids, meters and writes | |
| [The Home Assistant blueprints: write only a change](blueprints.md) | Units, frozen sensors and flash wear | |
| [Batteries with only modes, and other devices that members own](battery-modes.md) | Meeting a setpoint by alternating modes | |
| [More real devices: public reports that the rewrite had not seen](more-real-devices.md) | A second set of field reports | |
| [Devices: who keeps them safe](devices.md) | Any power within a bid is safe | in part, by [limits-and-measured-bids.md](limits-and-measured-bids.md) |
| [Real devices without glue](real-devices.md) | The first adapters, and their libraries | in part, by [chargers.md](chargers.md) and [sunspec.md](sunspec.md) |
| [A safe default for homes and gateways](a-safe-default-for-homes.md) | What to assume when a home's file leaves something out | in part, by [required-facts-of-a-home.md](required-facts-of-a-home.md) |
| [Only measured power counts](only-measured-power.md) | A command counts under the fuse only once it shows | |
| [Lasting choices](lasting-choices.md) | An owner's choices outlast a lost disk | |

## The market and the grid

| entry | subject | superseded |
|---|---|---|
| [Getting readings and controls to the leader](grid.md) | Posts beside the ledger | in part, by [signed-posts.md](signed-posts.md) |
| [The residual when homes leave, return or hold](turnover.md) | The doubt in the residual bids at the last price | |
| [A ramp limit and a schedule](ramp-and-schedule.md) | Bands in the public bid that smooth the import, and hold it to a nomination | |
| [Tomorrow's plan](the-plan.md) | A forecast from the ledger, a gentle price that holds it, and events that shed against it | |
| [Posts at the gate](posts-at-the-gate.md) | Which gate a post is answered with, what a console answers from, and a campaign of posts | |
| [Plans, envelopes and the fee](planning.md) | What a home works out at the gate | |
| [The first runs of the closed loop](closed-loop.md) | A town's day, and a winter week on three grids | in part, by [the manual's figures](../../docs/closed-loop.md) |
| [Herding: what makes a fleet of like devices misbehave](herding.md) | Which defences against oscillation are needed | |
| [Peak events](peak-events.md) | Ways of calling an event, compared | |
| [Following a supplier's events](following-a-supplier.md) | Keeping events in step with a supplier's list | |

## The pages

| entry | subject | superseded |
|---|---|---|
| [What the three pages say, and from where](pages.md) | The operator's, the home's and the members' page | |
| [A model's review of the three pages](pages-review.md) | What a newcomer saw in them | |
| [Every interval keeps its times](interval-times.md) | Where they are stored, what they cost, and which host to blame | |
| [A console that can't slow clearing, or mislead](console.md) | The console as a process of its own | in part, by [pages.md](pages.md) |
| [The home's page, and its owner's controls](home-page.md) | Controls, and who may use them | in part, by [pages.md](pages.md) and [limits-and-measured-bids.md](limits-and-measured-bids.md) |

## Testing and measuring

| entry | subject | superseded |
|---|---|---|
| [The simulator, and what it found](simulator.md) | The real protocol on a virtual clock | in part, by [safety-net.md](safety-net.md) |
| [A safety net that outlives the pass](safety-net.md) | Making the simulator catch planted bugs | |
| [Checking a run from outside](checking.md) | The judge, and its central solver | |
| [One judge that knows the truth](one-judge.md) | All healthy agents' answer, true orders and true acts | |
| [Testing the defences](defences.md) | A test aimed at each defence | |
| [The suite](the-suite.md) | Tests by subject, a quick tier by markers, and two pools of workers | |
| [Breaking the real cluster](fault-campaign.md) | Faults on real processes | |
| [Runs of the outside check](outside-check.md) | Each run, and what it found | |
| [Emulating thousands of homes, each on its own connection](emulating-homes.md) | Many homes in one process | |
| [A load generator for the servers](load-generator.md) | Homes that cost little enough to fill one machine with servers | |
| [Stand-in cells](stand-in-cells.md) | Loading the servers as 2,000,000 homes would | |
| [Playing large scenarios, and accounting for faults that nobody asked for](launcher.md) | Reading large scenarios, and kills from outside | |
| [Measuring on many machines](real-machines.md) | Runs on up to 1,000 machines, with the earlier pass | |
| [An inventory of machines](inventory.md) | One file for every server's place, folder and unit | |
| [What grows](growth.md) | Memory, files and time over 2,000 intervals | |
| [The first runs of 400,000 homes](first-runs-of-400000.md) | From 11.7 s to 6.7 s, and how the limit was counted | |
| [The first 60 intervals of 400,000 homes](sixty-intervals.md) | 4.9 s at the median on quieter machines, and homes on machines of their own | |
| [Where the time goes at 400,000 homes](where-the-time-goes.md) | The main job at full size, beside the hardware's limit | |
| [The limits of the system](limits-of-the-system.md) | Starved servers, thin lines, real loss, joins and long outages | |
| [Three sites on real machines](three-real-sites.md) | The prepared pass on real machines at three sites | |
| [A stock machine](stock-machine.md) | Debian's own Python and etcd | |
| [The baseline](baseline.md) | The first version that cleared 50,000 homes | |
| [What the fixes cost in time](cost-of-the-fixes.md) | Clearing times of the earlier pass, from fix to fix | by [speed-of-the-pass.md](speed-of-the-pass.md) |
| [The core under faults, at db8e1cb5](a-record-under-faults.md) | An outside record of what clients sent and got | |
| [A review of eight claims that no fix is possible](review-of-what-has-no-fix.md) | A model's check of each argument | |
| [What the fixes since ead538d1 cost](what-the-fixes-cost.md) | Clearing times before and after them | |
