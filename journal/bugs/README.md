# Bugs

Each file says how a bug showed, its cause, and what was tried. It describes the code of its day, so it may name parts and tests
that have since gone.

## Still open

[The known issues](../../README.md#known-issues) and [the rarer ones](../../docs/known-issues.md) say what to do about each, except T4, which concerns only the tests.
They also list some faults that have no file here.

| id | what happened | status |
|---|---|---|
| [H4](H4-closing-the-route.md) | one home closes the route between two brokers | partly fixed |
| [LM1](LM1-late-credits-trickle.md) | after an outage in a peak event, late credits take hours | partly fixed |
| [LM2](LM2-a-days-records-go-out-one-by-one.md) | after a day's outage, the missed records take up to ten minutes | open |
| [LM3](LM3-heavy-loss-moves-the-price.md) | with a fifth of all packets lost, the price can be wrong | open |
| [H11](H11-auditor-put-back.md) | an auditor that is put back within an interval opens a second set | partly fixed |
| [P9](P9-chosen-crowd.md) | an altered operator reads a home by choosing the crowd | partly fixed |
| [P10](P10-other-prices.md) | an altered operator taught one home other prices | partly fixed |
| [P11](P11-second-set.md) | an altered operator reads a home from a second set, again and again | partly fixed |
| [KN85](KN85-a-relief-stays-under-its-limit.md) | a relief holds its substation further under its limit than it must | open |
| [SC23](SC23-a-relief-ended-at-the-last-moment.md) | a relief that is ended just before its start still runs for one interval | open |
| [TH6](TH6-a-relief-is-slow-with-few-large-loads.md) | a relief is slow where a few homes have cars and the rest small loads | open |
| [P13](P13-alternate-intervals.md) | an altered operator reads a home by leaving it out of alternate intervals | open |
| [P14](P14-kept-from-setpoints.md) | a home that is kept from its setpoints stands out | open |
| [B9](B9-operator-and-auditor.md) | the operator and the auditor together can read any home | open |
| [S16](S16-dawdling-home.md) | one home that dawdles in each open round adds 10 s to every interval | partly fixed |
| [S26](S26-lossy-links.md) | healthy hosts are given up on when links lose packets | partly fixed |
| [N11](N11-subscriptions.md) | one small message to each home swamps the brokers with subscriptions | partly fixed |
| [N45](N45-stall-costs-every-interval.md) | a host that keeps stalling costs its wait in every interval | open |
| [N46](N46-longer-ladders.md) | the search needs longer ladders than it did, and two passes for a shortage | open |
| [N47](N47-sealed-totals-lost.md) | a leader that dies after an exact opening, and whose sealed totals are lost, costs the interval | partly fixed |
| [N70](N70-lone-auditors-power-cut.md) | a lone auditor's power cut in mid-clearing costs the interval | partly fixed |
| [N143](N143-host-forgets-its-brokers.md) | after a change of brokers, a host that lost its `data_dir` never rejoined | partly fixed |
| [N292](N292-homes-that-sit-out-add-up.md) | homes that lack cover add up over an interval's openings, to more than 0.5% | open |
| [N401](N401-large-packets-to-the-ledger.md) | a leader that could not get large packets to etcd kept the lead | partly fixed |
| [T4](T4-starved-etcd-runs.md) | two tests with etcd fail on a machine that is three times overloaded | open |
| [K9](K9-a-slow-clock-loses-a-control.md) | a slow clock lost a control while the ledger lacked its newest records | partly fixed |
| [K12](K12-power-that-is-not-drawn.md) | the ledger counted power that a home did not draw | partly fixed |
| [K13](K13-a-home-passes-its-fuse.md) | a home passed its fuse while its readings were ambiguous | partly fixed |
| [K14](K14-a-word-that-comes-too-late.md) | a home that acted, and whose word was lost, is not paid | partly fixed |
| [K19](K19-odd-devices-are-misread.md) | odd devices were misread | partly fixed |
| [K20](K20-a-fresh-record-is-not-followed.md) | a fresh record is not followed, so supply and demand differ | partly fixed |
| [K21](K21-the-cells-copy-was-only-in-memory.md) | a host that lost its disk got no setpoints, if its cell's process had restarted too | partly fixed |
| [K71](K71-a-chargers-wrong-clock.md) | a charger's wrong clock defeats its setpoint | partly fixed |
| [N745](N745-number-given-twice.md) | after the board's machine was lost, two homes got one number | partly fixed |
| [N749](N749-new-chain-forgets-events.md) | A new chain forgets its month's events | partly fixed |
| [N790](N790-heating-waits-for-a-reading.md) | the heating is off until a car that was cut reports | partly fixed |
| [K10](K10-unsealed-bids-are-cleared.md) | a bid file with no checks was cleared though it was cut or damaged | partly fixed |
| [K2](K2-a-fork-after-a-lost-past.md) | A wiped log beside a restored ledger forked past absent hosts | partly fixed |
| [K41](K41-a-late-or-partial-revocation.md) | a revocation can be late or partial | partly fixed |
| [K26](K26-the-default-fleet-is-too-small.md) | the default fleet was too small for privacy | partly fixed |
| [K27](K27-the-residual-shows-who-was-left-out.md) | the residual showed what the homes that were left out draw | partly fixed |
| [K36](K36-needless-openings.md) | needless openings hastened the slow leak | partly fixed |
| [K37](K37-envelopes-thin-a-homes-cover.md) | envelopes could thin one home's cover | partly fixed |
| [K39](K39-smaller-leaks.md) | a copy's size hinted at a home's devices, and other small leaks | partly fixed |
| [K47](K47-new-homes-and-opt-outs-count-as-missing.md) | new homes, and homes that opted out, counted as missing | partly fixed |
| [X25](X25-a-liar-is-not-named-after-a-failover.md) | a liar is not named if the leader dies between the commit and the delivery | fixed |
| [K25](K25-a-server-cuts-a-members-pay.md) | a server can cut a member's pay | partly fixed |
| [K45](K45-a-web-server-hides-a-plan.md) | a web server could hide a newer plan | partly fixed |
| [K5](K5-a-thief-after-a-lost-log.md) | A thief can fork the ledger after the auditor's log is lost | partly fixed |
| [K51](K51-a-power-cut-at-every-replica.md) | A power cut at the auditor in mid-clearing costs the interval | partly fixed |
| [K54](K54-a-founding-waits-for-every-member.md) | With one member down, a second's restart stops the ledger | open |
| [K55](K55-clocks-that-are-ahead.md) | Clocks that are ahead use up the future | open |
| [K62](K62-a-writer-in-etcd-stops-the-market.md) | Whoever can write to etcd stops the market | partly fixed |
| [K35](K35-a-replica-that-missed-an-opening.md) | A log that is put back opens a second set at a replica that missed the first | open |
| [K56](K56-sealed-totals-lost-with-the-leader.md) | A leader's death with the sealed totals lost costs the interval | partly fixed |
| [K49](K49-a-change-just-before-a-gate.md) | a change just before a gate cost homes, or the interval | partly fixed |
| [K58](K58-tiny-cells-lack-cover.md) | a tiny cell was stale with `too_little_cover`, although two of its homes were up | partly fixed |
| [K64](K64-one-slow-host-delays-all.md) | one host that never bids delayed every interval | partly fixed |
| [N906](N906-a-change-that-no-node-took.md) | a kW that no node had taken is lost with the authority | partly fixed |
| [N907](N907-killed-between-act-and-save.md) | a host that is killed just after its act never claims it | partly fixed |
| [Modes](a-battery-with-modes-beside-other-sources.md) | the ledger stays off beside a battery with modes and another source | partly fixed |
| [K40](K40-a-revoked-coordinator-gets-into-etcd.md) | a revoked coordinator could still get into etcd | partly fixed |
| [K42](K42-a-token-closes-the-route.md) | a server's token closed the route between two brokers | partly fixed |
| [K48](K48-a-flat-market-within-rounding.md) | a flat market is stale if its margin is within rounding | open |
| [K69](K69-many-homes-lose-their-cover.md) | a fresh interval can lack over 0.5% of the healthy homes | open |
| [K76](K76-offenders-that-are-not-named.md) | a home that holds up only its neighbours is not named | open |
| [N975](N975-a-far-homes-waits-add-up.md) | a dead home that was two seconds away holds up a clearing for 7.2 s | open |
| [K43](K43-floods-that-are-not-stopped.md) | a host that floods only hosts was not named | partly fixed |
| [K44](K44-a-replicas-key-passes-for-a-worker.md) | with remote workers, a replica's key gets the secret of all seals | partly fixed |
| [KN54](KN54-a-first-contact-with-a-worker.md) | a thief of a replica's key got the secret of all seals, at its first contact with a worker | partly fixed |
| [K46](K46-a-cut-off-loads-the-brokers.md) | a home that got itself cut off by many loaded their brokers | partly fixed |
| [K57](K57-a-host-has-only-dead-addresses.md) | a host whose brokers have all been replaced never rejoins | open |
| [N893](N893-new-homes-count-as-witnesses.md) | homes that had never run stopped a restarted leader | partly fixed |
| [N980](N980-a-homes-burst-closes-the-route.md) | any home can still close the route between two brokers | open |
| [K15](K15-a-cars-energy.md) | a car got more or less than `energy_kwh` | partly fixed |
| [K16](K16-a-gateways-envelope.md) | a gateway's home passes its envelope with what it bids at any price | open |
| [K22](K22-a-frozen-machine.md) | a frozen machine acts on an old record, if no clock shows the freeze | open |
| [K23](K23-a-flip-as-a-bid-is-read.md) | a fault in memory, as a bid was read, was cleared | partly fixed |
| [N1010](N1010-a-revocation-after-a-deleted-record.md) | After a deleted record, revoking the culprit stopped the ledger | partly fixed |
| [K24](K24-a-false-bid-within-a-rating.md) | a member can bid anything within its rating | open |
| [N999](N999-a-clock-steps-before-the-first-record.md) | a host whose clock steps before the first record is left out | fixed |
| [N1000](N1000-a-booted-host-says-no-record-came.md) | a host that has booted says that no record came, although it followed one | fixed |
| [K1](K1-restored-authority-forgets.md) | a restored authority forgot confirmed changes | partly fixed |
| [K66](K66-a-step-of-a-clock-cost-the-interval.md) | a step of a host's clock cost it the interval | partly fixed |
| [K52](K52-a-paused-leader-on-sqlite.md) | With SQLite, a paused leader blocked the others | partly fixed |
| [K59](K59-large-packets-and-a-short-deadline.md) | Lost large packets to etcd cost an interval with a short deadline | partly fixed |
| [N12](N12-idle-charger-counts-as-cover.md) | a home with no meter and only an idle charger counts as cover | partly fixed |
| [N894](N894-a-huge-batch-takes-the-cover.md) | a huge batch of new homes left the others with no cover | partly fixed |
| [KN3](KN3-a-forgotten-home-with-an-expired-invitation.md) | a forgotten home could not join again once its invitation had expired | partly fixed |
| [KN8](KN8-total-only-meter-at-a-low-voltage.md) | a meter with only a total let a phase be overloaded at a low voltage | partly fixed |
| [KN9](KN9-a-device-counts-twice.md) | a device that `includes` lacked was counted twice | partly fixed |
| [KN13](KN13-car-stopped-by-card.md) | a car that was stopped by card started again | partly fixed |
| [KN27](KN27-damaged-parquet-footer.md) | a Parquet file with a damaged footer was cleared | partly fixed |
| [KN1](KN1-an-old-image-undid-a-choice.md) | a box that booted from a recent image went back to earlier choices in silence | partly fixed |
| [CN16](CN16-lost-disk-loses-a-pumps-rest.md) | a lost disk loses an SG-Ready pump's rest | open |
| [KN15](KN15-shared-or-sparse-meter.md) | a car gets more or less than `energy_kwh` with a shared or sparse meter | open |
| [TH2](TH2-unit-that-refuses-zero.md) | a unit that refused zero was told `min_kw` for good | partly fixed |
| [RP10](RP10-a-fuse-under-another-title.md) | a column of fuses under another title was ignored | partly fixed |
| [TH5](TH5-more-ends-and-directions-are-dropped.md) | eleven more schedule files lost their ends, direction or unit | partly fixed |
| [KN57](KN57-a-large-broker-looks-late.md) | a large broker carried up to 150,000 messages before its guard looked for a flood | partly fixed |
| [CO10](CO10-a-member-whose-disk-hangs.md) | an etcd member whose disk hangs keeps the other two from going on after one restarts | open |

## Closed

A link in the last column names the redesign that closed the bug. What no design or host can tell is in
[the fault model](../../docs/fault-model.md). Many of the other fixes were to parts that have since been replaced: the inspection,
canaries and repair by [the prepared pass](../design/prepared-pass.md), and claims, grants and withdrawn records by
[the auditor's commit](../design/commit.md).

| id | what happened | status |
|---|---|---|
| [F1](F1-snapshot-before-a-key-change.md) | a coordinator from before its key change committed other records | fixed |
| [F2](F2-silence-taken-for-proof.md) | a restored ledger went by one host that had been away | fixed by [the auditor's commit](../design/commit.md), but for what no design can tell |
| [F3](F3-another-ledger.md) | a standby on another ledger leads beside the true leader | fixed by [the auditor's commit](../design/commit.md), but for what no design can tell |
| [F4](F4-wrong-timetable.md) | a wrong timetable uses up the future | fixed |
| [F5](F5-new-chain.md) | the runbook's new start did not work | fixed |
| [F6](F6-intact-disk-given-up.md) | an intact etcd disk was given up for one that held less | fixed |
| [F7](F7-init-replaces-keys.md) | `init` replaced the authority's key, or the nodes' | fixed |
| [F8](F8-forged-record-under-an-old-key.md) | an expired key and one host put a forged record into the ledger | fixed |
| [W9](W9-bids-read-by-a-wrong-clock.md) | bids that were read by a wrong clock made a wrong price | fixed |
| [W10](W10-restored-authority.md) | a restored authority's revocation did nothing, and its next change let a revoked host back in | fixed |
| [W11](W11-check-wants-a-cause.md) | `hushgrid check` passed a market that did nothing | fixed |
| [W12](W12-holds-beyond-limits.md) | a held setpoint ignored limits that its host knew | fixed |
| [W13](W13-old-setpoints-called-fresh.md) | an old setpoint stayed marked fresh | fixed |
| [W14](W14-new-car-held-at-zero.md) | a newly plugged-in car was held at 0 A | fixed |
| [W15](W15-missing-bids-taken-as-zero.md) | bids that were missing were taken as zero | fixed |
| [W16](W16-old-and-lost-disks.md) | an old disk sent a generator back, and a lost one took its setpoint away | fixed by [new rules for what devices are told](../design/what-devices-are-told.md), but for what no host can tell |
| [W17](W17-slow-charger-clock.md) | a charger whose clock was wrong ran flat out | fixed by [the new charger link](../design/chargers.md) |
| [W18](W18-old-readings-after-a-pause.md) | after a pause, old readings were dated as new | fixed |
| [W19](W19-chargers-that-were-never-steered.md) | some lawful chargers were let go, or never steered | fixed |
| [W20](W20-rounding-called-a-surplus.md) | rounding was called a surplus, and gossip gave a small shortage the wrong size | fixed |
| [W21](W21-extreme-prices.md) | rows with prices very near zero, or very far from it | fixed |
| [W22](W22-false-statements.md) | a change of directory put false statements in the ledger | fixed by [the lists of version 6](../design/record-lists.md) |
| [W23](W23-clock-set-back-and-rating.md) | a clock that was set back lengthened commands, and a home over its rating held | fixed |
| [H1](H1-fresh-without-a-bid.md) | a home with no sound bid took a fresh setpoint | fixed |
| [H2](H2-revoked-leader.md) | revoking the leader did nothing, and a revoked coordinator could write the ledger | fixed by [signed posts](../design/signed-posts.md) |
| [H3](H3-revocations-that-did-nothing.md) | revocations that reported success, and did nothing | fixed |
| [H5](H5-filling-a-line.md) | one home fills a generator's line, and an aggregator can't shut it out | fixed |
| [H6](H6-one-frame.md) | a frame is unpacked before its sender's role is checked | fixed |
| [H7](H7-withheld-round.md) | a home withholds its last round, and its neighbours are dropped | fixed |
| [H8](H8-many-rows.md) | one home's 50,000 rows dropped its whole host | fixed |
| [H8](H8-no-row-and-false-restarts.md) | a host gives no row for its generator, or claims to restart again and again | fixed |
| [H9](H9-floods-at-home.md) | callers, a charger or a broker could use up a home's memory and disk | fixed |
| [H10](H10-console-runs-local-files.md) | a console ran Python files from the current folder | fixed |
| [H12](H12-damage-that-spares-the-canaries.md) | damage that spared the canaries passed the certificate | fixed by [the proof of a bid](../design/proof-of-a-bid.md), but for what no design can tell |
| [L1](L1-one-member-sets-the-price.md) | one member that alters its software can set the price | fixed by [the proof of a bid](../design/proof-of-a-bid.md) |
| [P12](P12-timing-a-host.md) | an altered operator timed a home's host | fixed |
| [B15](B15-forged-totals.md) | devices agree with a price that the operator has forged | fixed by [the proof of a bid](../design/proof-of-a-bid.md) |
| [S8](S8-stock-python.md) | no node started on Debian 12's own Python | fixed |
| [S9](S9-huge-messages.md) | one member stops the leader with a huge message, or fills a generator's memory | fixed |
| [S10](S10-wrong-clocks-use-up-the-future.md) | two fast clocks used up intervals still to come | fixed |
| [S11](S11-brokers-apart.md) | two brokers are up, and can't reach each other | fixed |
| [S12](S12-leader-without-auditor.md) | a leader that could not reach the auditor kept the lead | fixed |
| [S13](S13-broker-memory.md) | one home takes each broker to 1.5 GB | fixed |
| [S14](S14-steep-market.md) | a market that a few homes can move far was mostly stale | fixed |
| [S15](S15-thin-uplink.md) | a home with a thin uplink never took part | fixed |
| [S17](S17-slow-price-jump.md) | a price jump at 6,000 homes took 12 s | fixed |
| [S18](S18-search-never-ends.md) | simple markets were stale for ever | fixed |
| [S19](S19-replaced-coordinator.md) | a node that lost its `data_dir` never caught up with a new coordinator | fixed |
| [S20](S20-slow-copy-begun-again.md) | after a blackout, a slow copy of the ledger was begun again and again | fixed |
| [S21](S21-member-never-rejoins.md) | a member with a read error never rejoined, and one killed in mid-rejoin needed three copies | fixed |
| [S22](S22-retiring-a-generator.md) | retiring a generator in mid-clearing cost the interval | fixed |
| [S23](S23-damaged-old-record.md) | one damaged old record kept a new host out for good | fixed |
| [S24](S24-left-out-after-brokers-restart.md) | a healthy host was left out after all brokers restarted | fixed |
| [S25](S25-mistyped-etcd-address.md) | a mistyped etcd address ended in a traceback | fixed |
| [N1](N1-move-takes-back-a-record.md) | a move of the ledger took back a record that devices had acted on | fixed |
| [N2](N2-another-line-for-a-generator.md) | a generator ignored a different line for it in the record | fixed |
| [N3](N3-refused-record.md) | a record that devices refuse stayed fresh, and OpenADR served it unmarked | fixed |
| [N4](N4-auditor-key-issued-again.md) | a restored authority issued an old key of the auditor's again, or revived one | fixed |
| [N5](N5-export-under-another-zlib.md) | an export could not be verified or restored under another zlib | fixed |
| [N6](N6-new-key-in-an-old-pass.md) | a host that changed its key in mid-clearing was accused of spoiling a total | fixed |
| [N7](N7-sealed-totals-not-synced.md) | on SQLite, a power cut in mid-clearing cost the interval | fixed |
| [N8](N8-key-change-restarts-the-ledger.md) | a routine change of a coordinator's key restarts the whole ledger | fixed |
| [N9](N9-no-hold-after-a-restart.md) | a host that restarts in an outage may not hold | fixed by [new rules for what devices are told](../design/what-devices-are-told.md), but for what no host can tell |
| [N10](N10-shortage-of-ramp.md) | a shortage that comes of a generator's ramp limit never ends | fixed |
| [N13](N13-silent-hour-counts-as-cover.md) | a home that had been silent for an hour bid a known figure, and counted as cover | fixed |
| [N14](N14-fresh-setpoints-taken-away.md) | a host on an old disk took away the fresh setpoints that it had given | fixed by [new rules for what devices are told](../design/what-devices-are-told.md) |
| [N15](N15-quota-without-warning.md) | nothing warned before etcd's quota stopped the ledger | fixed |
| [N16](N16-stolen-auditor-key.md) | an operator could keep a host sealing for a stolen auditor's key, for ever | fixed |
| [N17](N17-a-short-stall.md) | hosts that stalled for half a minute cost the interval, though minutes were left | fixed |
| [N18](N18-slow-disk-fresh-too-late.md) | on a slow disk, rows appeared as fresh after their time | fixed |
| [N19](N19-time-ends-before-the-write.md) | rows whose time ended just before their writing began still appeared as fresh | fixed |
| [N20](N20-small-cells-run-out-of-passes.md) | a very small cell under heavy faults runs out of time for its passes | fixed |
| [N21](N21-claims-that-stop-the-market.md) | a revoked key's claim, a slow auditor, or a failover after an override stopped the market | fixed |
| [N22](N22-false-word-of-an-override.md) | a thief's false word of an override keeps a ledger from being healed | fixed |
| [N23](N23-refusal-beside-a-slow-auditor.md) | a large host's refusal stops all records while the auditor is slow | fixed |
| [N37](N37-auditor-allows-more-than-promised.md) | the auditor opens 32 prices, and for sets that grow, where 24 and shrinking sets were promised | fixed |
| [N38](N38-late-hold-bids-again.md) | a late hold makes a home show a bid that it did not make | fixed |
| [N50](N50-charge-now-passes-the-fuse.md) | "Charge now" passed the envelope and the main fuse | fixed |
| [N51](N51-lost-choices-for-a-car.md) | a charger's fault ended "Charge now", and a fast clock put a departure off by a day | fixed |
| [N52](N52-broker-makes-a-home-delete-its-key.md) | a broker could have a home enrolled, and also get a final refusal to show it | fixed |
| [N53](N53-restore-forgets-joins-and-withdrawals.md) | a restored authority gave a home's number away, and revived withdrawn invitations | fixed |
| [N54](N54-reading-after-an-outage.md) | after an outage, the residual came from a reading and a schedule that were hours apart | fixed |
| [N55](N55-prices-that-keep-others-out.md) | prices that were replaced, or were ages ahead, kept new ones out | fixed |
| [N56](N56-misread-envelopes.md) | a row of envelopes with decimal commas, or cut short, was signed | fixed |
| [N57](N57-inverter-passes-its-envelope.md) | a SunSpec inverter got no limit, whatever its envelope | fixed |
| [N58](N58-pump-scheduled-in-between.md) | a pump that is only on or off was scheduled for part of its power | fixed |
| [N71](N71-forged-without-the-key.md) | devices agreed with totals that were forged without the key | fixed |
| [N72](N72-a-false-receipt.md) | one host's false receipt raises the alarm on every device | fixed by [the prepared pass](../design/prepared-pass.md) |
| [N73](N73-a-false-choice-of-rows.md) | an operator can choose rows with true receipts so that they forge a total | fixed |
| [N75](N75-restart-forgets-a-pumps-limits.md) | a restart forgot an SG-Ready pump's limits | fixed |
| [N76](N76-restart-puts-off-a-departure.md) | a restart put off a car's departure by a day | fixed |
| [N77](N77-posts-of-an-old-chain.md) | a new chain took the old one's prices and orders | fixed |
| [N83](N83-closed-connections.md) | one home could fill a broker's memory by dialling again and again | fixed |
| [N84](N84-most-of-a-cell-lost.md) | a cell that lost most of its homes made the whole interval stale | fixed |
| [N87](N87-shortage-passes-the-envelope.md) | a lasting shortage drove a generator past its envelope and its fuse | fixed |
| [N88](N88-one-host-makes-links-seem-lossy.md) | one host could make its cell's links count as lossy for a day | fixed |
| [N89](N89-price-after-a-shortage.md) | the price that ends a shortage can be far from that of the whole offers | fixed |
| [N90](N90-unknown-error-code.md) | a charger that answered with an error code of its own was never steered | fixed |
| [N91](N91-limits-for-holding.md) | a stale generator moves though it could hold, and limits for holding were taken on trust | fixed by [steps in the record](../design/steps-in-a-shortage.md) |
| [N92](N92-note-lost-or-too-old.md) | a host's unit lost its note at each restart, and a note from another boot was believed | fixed |
| [N93](N93-setpoints-of-another-chain.md) | devices were told the setpoints of an old chain, or of a fork | fixed |
| [N94](N94-ended-call-keeps-a-lock.md) | ending a call of `act` could leave the equipment's lock taken for ever | fixed |
| [N107](N107-a-late-report-brings-a-key.md) | an inspection can show operator and auditor the total of a few more homes | fixed |
| [N110](N110-a-false-receipt-in-a-repair.md) | a false receipt in a repair now raises the alarm too | fixed by [the prepared pass](../design/prepared-pass.md) |
| [N115](N115-no-cover-again-and-again.md) | a home whose neighbours stayed down was left out of every interval | fixed |
| [N120](N120-other-types-of-number.md) | bids in other types of number came back from the journal as other bids | fixed |
| [N121](N121-take-outlook-hangs.md) | a `take_outlook` that hung stopped its host for good | fixed |
| [N122](N122-retired-at-the-host-first.md) | an agent that its host had seen retired first took part with a bid of zero | fixed |
| [N123](N123-offers-near-a-limit.md) | an offer just under the cap was not dispatched, and a false excess was recorded | fixed |
| [N124](N124-generators-alone.md) | `hushgrid.clear` failed if every agent was a generator | fixed |
| [N130](N130-curtailment-ends.md) | a new connection or a restart ended an inverter's curtailment | fixed |
| [N131](N131-restart-forgets-the-envelope.md) | after a restart, a home's devices could pass its envelope | fixed |
| [N132](N132-restart-frees-a-generator-that-is-out.md) | a restart handed back a generator that was out, if it was paused or silent | fixed |
| [N133](N133-cut-setpoint-called-fresh.md) | a setpoint that was cut after a restart was called fresh | fixed by [limits and measured bids](../design/limits-and-measured-bids.md) |
| [N134](N134-damaged-choices-served.md) | a flipped bit in a home's choices was served with no report | fixed |
| [N135](N135-repeated-names.md) | devices did not hold if custom equipment repeated a name | fixed |
| [N140](N140-old-directory-has-no-witnesses.md) | a leader on an old directory took "no hosts" for proof, and wrote over confirmed records | fixed by [the auditor's commit](../design/commit.md), but for what no design can tell |
| [N141](N141-claims-in-a-key-change.md) | during a change of key a leader's claims counted for nothing, and two stores forked | fixed |
| [N142](N142-standby-misses-the-directory.md) | a standby that missed one directory never got it, and could not take over | fixed |
| [N150](N150-old-readings.md) | a reading that was old, but not yet silent, took a device past its limits | fixed |
| [N151](N151-meter-values.md) | lawful OCPP meter values held a car at 0 A, far short of its energy | fixed by [the new charger link](../design/chargers.md) |
| [N152](N152-clock-forward-at-the-act.md) | a clock that stepped forward just after the act lost the new command | fixed |
| [N153](N153-mistyped-interval.md) | a mistyped `interval` column added up the rows of all intervals | fixed |
| [N154](N154-blueprint-and-late-setpoints.md) | the Home Assistant blueprint followed a late setpoint past its end | fixed |
| [N160](N160-damaged-posts.md) | one flipped bit beside the ledger became a fresh, wrong price | fixed |
| [N161](N161-abandoned-posts.md) | a console that woke from a pause made abandoned posts, over newer ones | fixed |
| [N162](N162-moved-posts.md) | moving the ledger dropped the posted prices, and moving back revived old ones | fixed |
| [N163](N163-stream-of-a-new-chain.md) | after a new chain, a client that resumed the stream got no records | fixed |
| [N164](N164-export-outlives-its-token.md) | an export went on after its token was revoked | fixed |
| [N165](N165-token-opens-a-config.md) | `hushgrid token` made a private config readable by all | fixed |
| [N170](N170-a-cut-hold-goes-back.md) | in an outage, a hold that was cut went back to the older setpoint | fixed |
| [N171](N171-before-a-new-chains-first-gate.md) | before a new chain's first gate, the old setpoints never expired | fixed |
| [N172](N172-thin-line-in-the-recovery.md) | a home on a thin line was left out in the recovery | fixed by [one timing rule](../design/timing-cases.md) |
| [N173](N173-rows-go-back-an-interval.md) | a wiped host's rows went back an interval | fixed |
| [N180](N180-a-pass-for-each-cell.md) | one home with no neighbour in each of many cells made every interval stale | fixed |
| [N181](N181-cell-cut-off-for-a-pass.md) | since sets only shrink, a cell that was cut off for one pass lost the interval | fixed by [the prepared pass](../design/prepared-pass.md) |
| [N190](N190-revoke-misses-a-new-key.md) | after `recover`, `revoke` missed a certificate for a new key | fixed by [counters and stated dates](../design/counters-and-dates.md) |
| [N191](N191-finished-without-its-keys.md) | `enroll list` finished an interrupted change without its keys | fixed |
| [N192](N192-a-replica-with-a-log-of-its-own.md) | a replica of the auditor with a mistyped `[log]` served from a log of its own | fixed |
| [N193](N193-five-weeks-of-log.md) | the auditor's log kept 10,000 intervals, and not five weeks | fixed |
| [N194](N194-an-invitation-used-twice.md) | `recover --drop-unknown` made a used invitation usable again | fixed |
| [N195](N195-another-chains-backup.md) | `ledger restore` accepted another chain's backup | fixed |
| [N200](N200-retired-and-idle.md) | `not_acted` omitted a participant that had just been retired | fixed by [the lists of version 6](../design/record-lists.md) |
| [N210](N210-new-leader-and-a-cut-concentrator.md) | a new leader wrote no record while a concentrator was cut off from its brokers | fixed |
| [N211](N211-cells-never-move.md) | with a deadline near the period, a concentrator that was cut off kept its cells | fixed |
| [N212](N212-dead-cell-holds-up-the-gates.md) | with a short period, a cell whose hosts were all down made intervals stale | fixed |
| [N213](N213-one-dead-aggregator.md) | one dead aggregator made every interval stale, for a few homes beside a generator | fixed |
| [N214](N214-no-cover-in-cell-0.md) | homes beside a generator have no cover while the large hosts of cell 0 are down | fixed |
| [N220](N220-restart-before-the-inverter-rises.md) | a restart just before a gate freed a curtailed inverter | fixed |
| [N221](N221-restart-after-a-gate-frees-a-generator.md) | a restart after a gate with no record handed back a generator that was out | fixed |
| [N222](N222-a-stations-own-meter.md) | a charging station's own meter was counted as the car's energy | fixed by [the new charger link](../design/chargers.md), but for what no design can tell |
| [N230](N230-a-body-after-its-token.md) | a request that held back its body outlived its token | fixed |
| [N231](N231-restore-keeps-the-wrong-prices.md) | a restore kept the wrong posted prices | fixed |
| [N232](N232-recover-revokes-a-renewal.md) | `recover` revoked the running auditor's certificate, unasked | fixed |
| [N240](N240-a-host-that-the-directory-lacks.md) | a leader that had lost everything wrote over the records of hosts that its directory lacked | fixed by [the auditor's commit](../design/commit.md), but for what no design can tell |
| [N241](N241-a-granted-claim-in-a-key-change.md) | in a change of key, a new leader passed over a claim that most hosts had granted | fixed |
| [N242](N242-made-up-homes-in-the-last-record.md) | a thief's last record can make the next leader wait for a directory that does not exist | fixed |
| [N250](N250-a-start-by-a-wrong-clock.md) | the simulator's judge had no excuse for a host that started by a wrong clock | fixed |
| [N251](N251-fresh-at-the-last-moment.md) | with a deadline of the whole period, a record that is committed at the last moment says fresh, and nobody acts on it | fixed |
| [N252](N252-generators-out-leave-no-cover.md) | in a tiny fleet, generators that are taken out can leave the homes with no cover | fixed |
| [N260](N260-late-record-without-its-envelope.md) | after a restart, a record of another interval was cut without the home's envelope | fixed |
| [N261](N261-late-record-before-a-reading.md) | a late record just after a restart left devices unsteered for the interval | fixed |
| [N262](N262-base-after-a-restart.md) | after a restart, `base` was given its newest reading as a fresh setpoint | fixed |
| [N263](N263-slow-to-stop.md) | a charger that was slow to stop was held at zero for a day | fixed by [the new charger link](../design/chargers.md) |
| [N270](N270-one-host-down-in-a-cell-that-moves.md) | with a short deadline, one host that was down made an interval stale whenever its cell moved | fixed |
| [N280](N280-the-end-of-a-body.md) | a chunked request that held back only its end outlived its token | fixed |
| [N281](N281-recover-ends-a-renewed-key.md) | `recover` ended the key of a renewed coordinator or host, unasked | fixed |
| [N290](N290-slow-to-report-in-an-outage.md) | after a restart in an outage, a device that is slow to report goes unsteered until the next deadline | fixed |
| [N291](N291-restart-before-a-deadline-in-an-outage.md) | a home that restarts between a gate and its deadline holds nothing until that deadline | fixed |
| [N300](N300-late-sealed-totals.md) | a deposed leader's sealed totals could replace its successor's | fixed |
| [N301](N301-slow-etcd-disks.md) | with slow disks, no write to etcd was ever confirmed | fixed |
| [N302](N302-a-claim-signed-again.md) | one host and a replaced key could alter the details of a claim | fixed |
| [N310](N310-old-journal-says-who-is-out.md) | a hold took from an old journal whether a generator was out | fixed |
| [N311](N311-equipment-alters-its-arguments.md) | custom equipment that altered its setpoints in place changed what the host held | fixed |
| [N340](N340-a-suspended-machine.md) | a host that had been suspended took an old record as fresh | fixed |
| [N341](N341-a-suspended-home.md) | after a suspension, old setpoints stayed fresh, and bids were late or from old readings | fixed |
| [N342](N342-left-out-after-a-suspension.md) | after a suspension, a host or a whole cell seemed to have a wrong clock | fixed |
| [N343](N343-a-suspended-console.md) | a console that had been suspended kept the old time for two records | fixed |
| [N344](N344-resumed-with-the-old-time.md) | a machine that resumes with its wall clock behind takes an old record as fresh | fixed by [new rules for what devices are told](../design/what-devices-are-told.md), but for what no host can tell |
| [N350](N350-a-line-swallows-a-row.md) | a damaged line in `bids.csv` swallowed the next agent's row | fixed |
| [N351](N351-nulls-in-parquet.md) | a null in a dictionary column of `bids.parquet` was read as another row's value | fixed |
| [N352](N352-told-in-other-types.md) | equipment whose `told` used other types of number kept its host from starting | fixed |
| [N360](N360-revoked-on-a-new-cluster.md) | a new or rebuilt etcd cluster let a revoked coordinator back in | fixed by [signed posts](../design/signed-posts.md) |
| [N361](N361-an-excerpt-passes-for-a-record.md) | with cells, `verify` and `restore` passed a record whose lists had been emptied | fixed |
| [N362](N362-damaged-lists-in-the-newest-record.md) | with cells, a flipped bit in the newest SQLite record's lists stopped the market | fixed |
| [N363](N363-restore-into-a-damaged-ledger.md) | `restore` into a damaged ledger reported success | fixed |
| [N364](N364-restore-under-another-zlib.md) | with cells, a restore that went on under another zlib said that the histories differ | fixed |
| [N365](N365-a-backup-loses-its-posts.md) | some flipped bits in a backup dropped its posts without a word | fixed |
| [N366](N366-a-lost-order-comes-back.md) | a lost control took effect when an old backup was restored, however late | fixed |
| [N370](N370-new-terms-in-mid-clearing.md) | new terms in mid-clearing left every home of a fresh record without a setpoint | fixed |
| [N371](N371-a-record-after-the-hold.md) | a record that came after the deadline's hold was cut to a second bid, and called fresh | fixed |
| [N372](N372-a-transaction-that-outlives-the-stay.md) | a car that came back was held at 0 A, if its charger kept the transaction | fixed |
| [N373](N373-solar-keeps-a-batterys-room.md) | after a restart, an inverter kept a battery's share of the envelope | fixed |
| [N374](N374-a-lone-generators-envelope.md) | a home with only a generator was commanded past its envelope in a long shortage | fixed |
| [N375](N375-a-cars-share-of-the-time.md) | a car below its least current had its share of the time again with each command | fixed |
| [N376](N376-relays-open-without-a-broker.md) | an outage of the home's broker short-cycled an SG-Ready pump | fixed |
| [N380](N380-a-restart-ends-sitting-out.md) | a home that sat out went back to its old setpoints when it restarted | fixed |
| [N381](N381-equipment-says-who-is-out.md) | after a boot on an old disk, a hold started a generator that was out | fixed by [new rules for what devices are told](../design/what-devices-are-told.md) |
| [N382](N382-an-earlier-hold-undoes-a-cut.md) | after a restart in an outage, the hold of the interval before undid a gate's cut | fixed |
| [N383](N383-erased-flash-swallows-a-row.md) | a block of 0xFF in `bids.csv` swallowed the next agent's row | fixed |
| [N384](N384-recover-drops-a-repeated-option.md) | `recover` used only the last `--certificate` or `--directory` | fixed |
| [N390](N390-a-revocation-dated-ahead.md) | after a revocation by a fast clock, the node could not come back | fixed |
| [N391](N391-recover-reads-one-option.md) | `recover` read only the last of several `--certificate` options | fixed |
| [N392](N392-a-slow-clock-ends-a-key-too-soon.md) | an authority whose clock was behind withdrew true records | fixed by [the auditor's commit](../design/commit.md) |
| [N400](N400-slow-disk-after-an-outage.md) | after a long outage, a host with a slow disk stayed out for up to an hour | fixed |
| [N402](N402-slewed-clocks.md) | after NTP slewed a clock, right clocks were called wrong for hours | fixed |
| [N403](N403-a-long-wait-for-the-first-gate.md) | after a long wait for the first gate, hosts found its record too late | fixed |
| [N410](N410-two-neighbours-share-a-lie.md) | two neighbours can get any lie through the inspection | fixed by [the proof of a bid](../design/proof-of-a-bid.md) |
| [N411](N411-a-slow-inspection.md) | nothing allowed for the time that the auditor's digests take | fixed |
| [N412](N412-five-steps-in-the-time-for-three.md) | in an inspected cell, a very slow host of several agents is always left out | fixed by [one timing rule](../design/timing-cases.md) |
| [N420](N420-unplugged-at-a-limit-of-zero.md) | a car that was unplugged at a limit of zero was held there when it came back | fixed |
| [N421](N421-a-clock-over-a-day-slow.md) | a charger whose clock was over a day slow ignored its profiles, and nothing said so | fixed |
| [N422](N422-held-at-zero-through-sunset.md) | an inverter that is held at zero goes on offering sun that has gone | fixed by [limits and measured bids](../design/limits-and-measured-bids.md) |
| [N423](N423-a-model-that-hangs.md) | an owner's own model that hangs stops every device of its home | fixed by [limits and measured bids](../design/limits-and-measured-bids.md), but for a limit that the manual states |
| [N430](N430-a-slow-liar-beside-a-generator.md) | one slow liar got its whole cell left out, if that cell had a generator | fixed |
| [N440](N440-a-clock-over-a-month-slow.md) | an authority whose clock was over a month slow still ended a key too soon | fixed |
| [N441](N441-a-clock-that-keeps-jumping.md) | a leader whose clock keeps jumping stops the market | fixed |
| [N445](N445-a-hidden-suspension.md) | after an earlier jump, an auditor's wrong clock could hide a leader's suspension | fixed |
| [N450](N450-a-concentrators-moves.md) | one altered concentrator stopped the market, by what it said of the cells' moves | fixed |
| [N451](N451-a-concentrators-votes.md) | the leader believes any concentrator's count of any cell's votes | fixed |
| [N452](N452-a-column-twice.md) | a bid file with a column twice was misread, or failed with no `problems.txt` | fixed |
| [N453](N453-told-names-a-device-twice.md) | a `told` that named a device twice was believed | fixed |
| [N470](N470-a-sync-for-each-entry-at-a-restart.md) | after a catch-up, a host with a slow disk took minutes to restart | fixed |
| [N500](N500-a-concentrators-clock-jumps.md) | one jump of a concentrator's clock left its cells out of a fresh interval | fixed |
| [N501](N501-late-orders.md) | late orders of an earlier leader ended a cell's pass | fixed |
| [N502](N502-forgiven-too-soon.md) | a cell that had lost most of its hosts got backup neighbours only in the fourth pass | fixed |
| [N503](N503-a-server-that-slept-too.md) | a server that resumed with its clock behind told a host that the old time was right | fixed |
| [N504](N504-a-pump-whose-agent-slept.md) | a sleep of the agent's machine short-cycled an SG-Ready pump | fixed by [limits and measured bids](../design/limits-and-measured-bids.md), but for a limit that the manual states |
| [N505](N505-a-moment-of-wrong-time.md) | a host whose clock seemed wrong for a moment got no records for half a period | fixed |
| [N510](N510-a-concentrator-vouches.md) | an altered concentrator vouched for a ledger that had lost records | fixed by [the auditor's commit](../design/commit.md) |
| [N511](N511-a-made-up-lost-record.md) | an altered concentrator put an unsigned record into the ledger | fixed |
| [N512](N512-a-false-trace.md) | an altered concentrator had a record restored that was given up | fixed |
| [N513](N513-a-concentrator-says-who-acted.md) | an altered concentrator said that other cells' agents had acted | fixed by [receipts](../design/receipts.md) |
| [N514](N514-a-concentrators-total.md) | an altered concentrator can change its cells' totals | fixed by [the proof of a bid](../design/proof-of-a-bid.md) |
| [N515](N515-no-device-and-a-restart.md) | after a restart, `not_acted` named an agent that has no device | fixed |
| [N520](N520-recover-and-a-move-by-a-slow-clock.md) | by a slow clock, `recover` ended keys too soon, and a move the ledger's old place | fixed by [the auditor's commit](../design/commit.md) |
| [N521](N521-a-second-revocation-dated-too-early.md) | after a revocation by a fast clock, a restored authority's next one missed a certificate | fixed |
| [N522](N522-a-false-override-withdraws-true-ones.md) | a thief's false override withdraws the true ones | fixed by [the auditor's commit](../design/commit.md) |
| [N540](N540-a-pass-for-a-retired-host.md) | in a cell with ratings, a host with no agent left crashed on an announcement | fixed |
| [N541](N541-a-concentrators-clock-jumps.md) | one jump of a concentrator's clock could leave its cells out of an interval | fixed |
| [N542](N542-a-jump-before-the-act.md) | a jump of a host's clock just as a record arrives costs it that setpoint | fixed |
| [N550](N550-a-withdrawn-record-sends-devices-back.md) | revoking a coordinator sent devices back an interval, and started a generator that was out | fixed by [the auditor's commit](../design/commit.md) |
| [N551](N551-healing-past-an-ended-key.md) | after `--compromised-since`, hosts could no longer heal the ledger | fixed by [the auditor's commit](../design/commit.md) |
| [N552](N552-withdrawn-is-not-empty.md) | after `--compromised-since`, a restored ledger wrote over records that hosts held | fixed by [the auditor's commit](../design/commit.md) |
| [N560](N560-a-spike-makes-duties.md) | after a price spike, homes passed their envelope and main fuse | fixed |
| [N561](N561-a-solar-plant-that-is-out.md) | a solar plant that was out gave power when the sun came back | fixed |
| [N562](N562-an-absent-car-was-scheduled.md) | a car that had left was scheduled in every other interval | fixed |
| [N563](N563-least-current-past-the-fuse.md) | a car's least current passed the main fuse for part of each interval | fixed by [limits and measured bids](../design/limits-and-measured-bids.md) |
| [N564](N564-a-second-meter-stood-in.md) | a home took part with a dead meter, if it had a second one | fixed |
| [N565](N565-two-slips-with-the-fee.md) | with a fee, panels exported below their price, and a generator's battery bid too high | fixed |
| [N566](N566-parquet-checksums.md) | a damaged page of bids.parquet cleared, though it had a checksum | fixed |
| [N567](N567-a-price-after-its-gate.md) | a price that came after its gate was confirmed, and not used | fixed |
| [N568](N568-a-new-generator-raised-an-alarm.md) | enrolling or retiring a generator raised `record_refused` on an honest record | fixed |
| [N569](N569-overdue-after-a-pause.md) | a console that woke from a pause served an overdue schedule with no warning | fixed |
| [N570](N570-a-silent-auditor-stopped-a-revocation.md) | a silent auditor stopped a revocation | fixed |
| [N571](N571-terms-by-a-wrong-clock.md) | by a wrong clock, a new fee took the homes' envelopes away | fixed by [counters and stated dates](../design/counters-and-dates.md) |
| [N572](N572-members-that-knew-the-revocations-waited.md) | members that had lost only `data_dir` waited for a new `coordinators.crt` | fixed |
| [N580](N580-a-moved-cell-had-acted.md) | when a cell moved at a gate, the record said that its homes had not acted | fixed |
| [N581](N581-a-far-home-in-the-inspection.md) | a home with a round trip of 600 ms was left out in the inspection | fixed |
| [N582](N582-a-far-home-in-gossip.md) | with gossip, one far home kept every device from working out the price | fixed by [one timing rule](../design/timing-cases.md) |
| [N590](N590-a-group-picks-its-lie.md) | sixteen homes could pick their lie after they had seen the trials | fixed |
| [N600](N600-a-car-behind-another.md) | a car's least current still passed the main fuse, behind a second car | fixed |
| [N601](N601-a-car-that-came-unheard.md) | a car that came while its charger's link was down was left at its least current | fixed |
| [N602](N602-two-directories-in-a-row.md) | a concentrator waited up to 5 s for a directory that closely followed another | fixed |
| [N610](N610-retired-first-in-a-cell.md) | in a fleet of cells, an agent that its host saw retired first still bid zero | fixed |
| [N620](N620-a-large-claim-in-a-hello.md) | one host could silence its concentrator during a takeover | fixed |
| [N621](N621-a-later-grant-lapsed.md) | an altered concentrator could still make hosts grant an interval twice | fixed |
| [N622](N622-a-claim-in-the-leaders-term.md) | a thief's claim kept hosts from granting, even once its key was revoked | fixed |
| [N630](N630-a-concentrators-folds.md) | a concentrator could have another cell's hosts blamed and left out | fixed |
| [N631](N631-a-false-receipt-blamed-the-auditor.md) | a false receipt made the console say that the auditor was blocked | fixed |
| [N640](N640-one-fast-clock-kept-a-host-out.md) | one fast clock, the auditor's or the leader's, kept out a healthy host that had slept | fixed |
| [N641](N641-a-slow-clock-hid-a-suspension.md) | a host whose clock was far behind took an old record as fresh, after it slept with its leader | fixed |
| [N642](N642-a-slow-auditor-cost-a-cell.md) | with a slow auditor, a jump of a concentrator's clock cost its cells again | fixed |
| [N643](N643-a-replica-that-is-behind.md) | one replica of the auditor whose clock was behind hid a leader's suspension | fixed |
| [N650](N650-an-older-certificate-counted-as-the-newest.md) | an older certificate that was given to a second `recover` counted as the newest | fixed by [counters and stated dates](../design/counters-and-dates.md) |
| [N651](N651-a-false-alarm-after-the-auditors-key-ends.md) | after the auditor's key had ended, hosts said that they refused a record which they had acted on | fixed |
| [N652](N652-hosts-that-are-ahead-counted-as-empty.md) | with both keys ended, hosts that were ahead counted as empty, and confirmed records were written over | fixed |
| [N660](N660-a-concentrator-spoke-ahead.md) | a concentrator that had gone could excuse homes in a later interval | fixed |
| [N670](N670-a-concentrator-says-withdrawn.md) | one concentrator could stop the market by saying that records were withdrawn | fixed |
| [N671](N671-every-replica-is-behind.md) | with every replica's clock behind, a host whose clock had jumped was never told the time | fixed |
| [N672](N672-a-thief-sets-the-claim-back.md) | a thief could keep the market stopped after its key had ended | fixed by [the auditor's commit](../design/commit.md) |
| [N680](N680-a-hold-that-the-journal-lacks.md) | the judge blamed a generator for a hold that the saved rows did not show | fixed by [new rules for what devices are told](../design/what-devices-are-told.md) |
| [T1](T1-fuzzing-test-times-out.md) | the fuzzing test timed out now and then | fixed |
| [T2](T2-damaged-pass-not-reported.md) | "host-0 never reported that passes/4 was damaged" | fixed |
| [T3](T3-fragile-tests.md) | other tests that failed now and then | fixed |
| [T5](T5-flood-stalls-the-emulator.md) | a flood at one cell made every emulated home miss two gates | fixed |
| [T6](T6-two-more-fragile-tests.md) | a test sent more than a guard allows, and another took a port too soon | fixed |
| [T7](T7-a-suspended-machine.md) | CI's machine was suspended for 35 s under a fault test | fixed |
| [A1](A1-paid-for-a-neighbours-home.md) | a member was paid for a neighbour's home | fixed |
| [A2](A2-move-out-leaves-the-invitation.md) | after a restore, `--move-out` left an invitation good | fixed |
| [A3](A3-share-0-gives-it-to-all.md) | taking a release back could give it to all boxes | fixed |
| [A4](A4-leaver-unpaid-after-a-restore.md) | after a restore, a leaver lost their credit (also E10) | fixed |
| [A5](A5-release-init-cut-short.md) | a `release init` that was killed could not be finished | fixed |
| [E6](E6-kw-from-undone.md) | the unchanged sheet undid `--kw-from` | fixed |
| [E7](E7-new-kw-on-the-first.md) | a kW that was changed on the 1st, east of UTC, changed last month's pay (also U5) | fixed |
| [E9](E9-backup-lacks-earlier-chain.md) | after a restore, `settle` knew of no earlier chain | fixed |
| [E13, and E8 = C3 = Y3](E13-posts-reach-closed-gates.md) | posts reached gates that had closed | fixed |
| [G4](G4-box-stays-on-a-failing-release.md) | a box went back to a release that can't run, and stayed there | fixed |
| [G7](G7-stale-market-blocks-the-way-back.md) | a bad release could not be taken back while the market was stale | fixed |
| [E2](E2-earlier-chain-cut-short.md) | `settle` paid from an earlier chain's export that ended early | fixed |
| [N1500](N1500-output-that-cannot-be-written.md) | a command printed a traceback if its output was full or closed | fixed |
| [N690](N690-replaced-box-says-two-things.md) | a replaced box gave one of two reasons, by a race | fixed |
| [N691](N691-tests-read-a-page-too-early.md) | browser tests read one part of a page after waiting for another | fixed |
| [R1](R1-later-terms-start-tonight.md) | terms that were signed for a later day began tonight | fixed |
| [R2](R2-dead-transformer-counts.md) | `envelopes` counted a transformer that had no supply | fixed |
| [R3](R3-homes-further-down.md) | `envelopes` gave a transformer's room away twice | fixed |
| [R4](R4-decimal-mark-by-interval.md) | a host cleared 2,000 kW as 2 kW | fixed |
| [R5](R5-column-in-watts-dropped.md) | a column `Import (W)` was dropped, and `import_kw (A)` was read as kW | fixed |
| [R6](R6-tied-on-or-off-steps.md) | two on-or-off devices at one price passed the envelope | fixed |
| [U2](U2-cents-read-as-euros.md) | prices in `c€/kWh` were read 100 times too high | fixed |
| [U3](U3-skipped-hour.md) | a row for the hour that clocks skip took the next hour's price | fixed |
| [U7](U7-one-account-two-spellings.md) | one account in two spellings became two | fixed |
| [U11](U11-totals-row-becomes-a-member.md) | a row of totals was entered as a member | fixed |
| [C2](C2-a-frozen-broker-drops-a-generator.md) | one frozen broker of two dropped a healthy generator | fixed |
| [C4](C4-the-auditors-outage-drops-a-cell.md) | the auditor's outage counted against a cell, which was left out whole | fixed |
| [E1](E1-touching-events.md) | Two events that touch cancelled each other | fixed |
| [E3](E3-deleted-event-runs.md) | A deleted event ran | fixed |
| [E4](E4-running-event-changed.md) | A running event could not be shortened or lengthened | fixed |
| [E5](E5-moved-event-lost.md) | A moved event was cancelled, and its new hours refused | fixed |
| [E11](E11-timing-misread.md) | Two forms of timing were misread (also U1) | fixed |
| [E12](E12-recalled-event.md) | A call for a cancelled event was recorded, and did nothing | fixed |
| [E14](E14-lost-orders.md) | Without its old orders the VEN kept a deleted event, or undid an operator's change (also K18) | fixed |
| [G2](G2-an-upgrades-backup-lacks-prices.md) | the upgrade's backup of etcd silently lacked the prices | fixed |
| [G6](G6-caught-up-without-the-archive.md) | a member said that it had caught up, without the archive | fixed |
| [J4](J4-a-thiefs-prices-come-back.md) | a revoked coordinator's void prices came back | fixed |
| [J5, G1 and G3](J5-a-change-of-key-loses-prices.md) | a routine change of key lost confirmed prices | fixed |
| [K7 and K8](K7-posts-on-one-disk.md) | confirmed posts lived on one disk, or passed only through the store | fixed |
| [N700](N700-hello-statement-changed.md) | servers and hosts of two releases refused each other's hellos | fixed |
| [N725](N725-restart-forgets-day-ahead.md) | a restart of the auditor forgot the last good day-ahead prices | fixed |
| [N741](N741-log-tools-deny-what-they-lack.md) | `auditor-log` said "not left out" of intervals that it never read | fixed |
| [N742](N742-stale-record-not-countersigned.md) | `auditor-log` said that a stale record was not countersigned | fixed |
| [N744](N744-an-old-chain-called-forged.md) | the runbook's check of an old chain called it forged | fixed |
| [PR6](PR6-a-padded-cell-stops-the-console.md) | one padded cell stopped the console | fixed |
| [RP1](RP1-a-time-with-a-dot.md) | a time with a dot lost its minutes | fixed |
| [RP2](RP2-energy-nominated-as-power.md) | a schedule in kWh was nominated as kW | fixed |
| [RP3](RP3-a-schedules-export-is-dropped.md) | a schedule's column of export was dropped | fixed |
| [SC10](SC10-a-files-ends-are-ignored.md) | a file's own ends were ignored | fixed |
| [SC11](SC11-hours-dropped-when-clocks-change.md) | hours of a schedule were dropped when clocks change | fixed |
| [PG1](PG1-unmetered-periods-count-as-kept.md) | periods that were not metered counted as kept | fixed |
| [SC1](SC1-a-step-after-stale-intervals.md) | after stale intervals the ramp limit made a step | fixed |
| [SC12](SC12-a-period-forgets-what-it-owes.md) | an amended period forgot what it owed at the next post | fixed |
| [SC13](SC13-shifted-quarter-hours.md) | a chain's first day had shifted quarter hours | fixed |
| [SC17](SC17-the-guard-curtails-far-under-itself.md) | homes were curtailed far under an event's guard | fixed |
| [SC18](SC18-a-step-when-homes-leave-or-return.md) | the ramp limit made a step when homes left or returned (also KN22) | fixed |
| [SC19](SC19-the-lean-misses-the-mean.md) | before a large step of the schedule, a period missed its mean | fixed |
| [SC2](SC2-a-relief-overshoots.md) | a relief let its substation reach 150% of its limit | fixed |
| [SC20](SC20-one-posted-term-freezes-the-rest.md) | one posted term froze the others | fixed |
| [SC3](SC3-a-late-call-stops-every-car.md) | a relief that was called just before a gate stopped every car | fixed |
| [SC4](SC4-the-step-at-midnight.md) | the step at midnight was in neither day | fixed |
| [SC5](SC5-stale-intervals-are-not-metered.md) | reports ignored the meter in stale intervals | fixed |
| [SC6](SC6-reports-go-by-one-minute-in-five.md) | reports went by one minute in five | fixed |
| [PG10](PG10-words-that-mislead.md) | lists and refusals were not in plain words | fixed |
| [PG11](PG11-the-last-alarm-is-missing.md) | an ended alarm was missing until a reload | fixed |
| [PG3](PG3-the-page-on-a-phone.md) | reliefs and the schedule did not fit a phone (also PG4) | fixed |
| [PG5](PG5-a-corrected-file-blames-the-server.md) | a corrected file was blamed on the server | fixed |
| [PG6](PG6-an-ended-alarm-forgets-its-worst.md) | an ended alarm of a relief forgot its worst | fixed |
| [PG7](PG7-schedules-are-not-among-the-changes.md) | nominations and plans were not among the changes | fixed |
| [PG8](PG8-a-question-gives-other-times.md) | the page's question gave other times than were used | fixed |
| [PG9](PG9-too-few-figures.md) | a peak of 1,047.8 kW read 1.0 MW | fixed |
| [TH4](TH4-the-doubt-passes-the-limit.md) | the doubt in the residual let returning homes pass the limit | fixed |
| [TH3](TH3-a-stale-interval-is-metered-by-its-last-minute.md) | a stale interval was metered by its last minute | fixed |
| [TH7](TH7-a-flapping-gateway-freezes-the-price.md) | a gateway that came and went froze the price | fixed |
| [R7](R7-large-fleet-is-refused.md) | a fleet within the documented limit was stale | fixed |
| [U4](U4-local-hours.md) | Events went by UTC's hours and months (also Y8) | fixed |
| [U6](U6-priority-ignored.md) | Priority was ignored | fixed |
| [U8](U8-overlap-cancels-an-event.md) | A refused event cancelled one that it overlapped | fixed |
| [U9](U9-short-page.md) | A short page was taken for the last | fixed |
| [U10](U10-programs-unit.md) | The program's unit was ignored | fixed |
| [Y1](Y1-cap-kept.md) | "Cap kept" was said of an hour that passed its cap | fixed |
| [Y2](Y2-green-fresh.md) | "Fresh" was shown for an interval with no price | fixed |
| [Y4](Y4-long-day.md) | The day on which the clocks go back lacked an hour | fixed |
| [Y5](Y5-generator-called-lost.md) | A generator that was brought back was called lost | fixed |
| [Y6](Y6-target-in-force.md) | The page showed a target that was not in force | fixed |
| [Y7](Y7-earlier-days-file.md) | The CSV was of the day shown before | fixed |
| [C1](C1-not-acted-names-homes-that-acted.md) | after a restart, `not_acted` named homes that had acted | fixed |
| [G5](G5-a-restored-console-answers-from-the-past.md) | after a restore, the API gave the backup's schedule as the one in force | fixed |
| [I2](I2-ledger-shows-the-car.md) | the ledger showed when a tightly rated home's car was plugged in | fixed |
| [J1](J1-new-broker-never-joins.md) | a new broker never joined its pair | fixed |
| [J2](J2-revoked-token-keeps-streams.md) | A revoked token kept its streams | fixed |
| [J3](J3-revoked-auditor-confirms-joins.md) | the authority still heeded a revoked replica of the auditor | fixed |
| [J6](J6-restarted-service-holds-nothing-back.md) | a service that restarted passed on a change that had to wait (also N748) | fixed |
| [J7](J7-renewal-during-a-hold.md) | a home that renewed its certificate during a hold dropped out | fixed |
| [J8](J8-sites-count-revoked-servers.md) | the check on sites counted revoked servers | fixed |
| [J9](J9-a-new-host-blocks-a-failover.md) | one new host that waited for its directory blocked a failover | fixed |
| [K6](K6-records-that-only-a-backup-holds.md) | older records of a SQLite ledger were on one disk | fixed |
| [N720](N720-meter-in-parts-is-misdated.md) | a meter in parts was dated by its slowest part | fixed |
| [N721](N721-an-older-reading-wins.md) | an older meter reading replaced a newer one | fixed |
| [N722](N722-whole-amps-cap-the-car.md) | rounding to whole amps was taken for a car's ceiling | fixed |
| [N723](N723-blip-at-a-gate-frees-the-car.md) | a charger that reconnected near a gate was let go | fixed |
| [N724](N724-join-ignores-the-meter-answer.md) | `join` overruled the owner's answer about a SunSpec meter | fixed |
| [N726](N726-hold-passes-the-rating.md) | an agent that was left out for its rating held more than it | fixed |
| [N727](N727-evcc-meter-lacks-the-chargers.md) | evcc's meter lacked its chargers | fixed |
| [N743](N743-recover-loses-early-joiners.md) | after a restore, an invited leaver lost their credit | fixed |
| [N747](N747-recover-applies-a-held-change.md) | `recover` let out a change that was waiting for its steps | fixed |
| [N758](N758-new-chain-goes-back-a-protocol.md) | a new chain put cells back on their earlier protocol | fixed |
| [N759](N759-printed-ledger-table-lacks-its-path.md) | the `[ledger]` table that `chain` printed lacked its `path` | fixed |
| [Q1](Q1-second-load-is-not-seen.md) | after a cut, the next load was taken for the car | fixed |
| [Q2](Q2-lost-device-is-cut-in-vain.md) | a device that was off the network was cut in vain | fixed |
| [Q3](Q3-hybrid-with-a-late-battery.md) | a hybrid's battery that booted late was counted twice | fixed |
| [Q4](Q4-ceiling-scales-up-a-cut.md) | a car's ceiling was learnt as a share, which doubled a cut | fixed |
| [Q5](Q5-one-phase-fuse-ignores-amps.md) | a fuse on one phase ignored the meter's current | partly fixed |
| [Q6](Q6-hybrid-at-noon.md) | a hybrid's strong sun was silently dropped | fixed |
| [Q7](Q7-silent-unit-starves-the-rest.md) | one silent Modbus unit starved the others at its address | fixed |
| [Q9](Q9-pump-draws-more-than-bid.md) | a pump on a relay that drew more than its file said was bid too low | fixed |
| [Q10](Q10-queued-readings-count-twice.md) | a charger's queued readings were counted twice | fixed |
| [Q11](Q11-cut-off-car-is-forgotten.md) | a car was forgotten if its charger was slow to stop | fixed |
| [V1](V1-idle-battery-passes-the-fuse.md) | a battery with modes that gave nothing was counted on | fixed |
| [V2](V2-summer-time-ends.md) | live readings were dropped as summer time ended | fixed |
| [V3](V3-slow-car-is-late.md) | a car that drew less than it was told was late | fixed |
| [V4](V4-stuck-generator-stays-bid.md) | a slow generator that was stuck was never reported | fixed |
| [V5](V5-two-batteries-share-spare-room.md) | two batteries with modes took the same spare room | fixed |
| [V7](V7-blueprint-leaves-a-charger-off.md) | the blueprint's later hand-backs left a charger off | fixed |
| [V8](V8-small-tank-passes-its-limit.md) | a small tank was heated past `max_c` | fixed |
| [I1](I1-pause-shows-in-message-size.md) | a pause showed in the size of a home's message | fixed |
| [N771](N771-unchanged-kw-not-kept.md) | correcting December's kW changed January's pay | fixed |
| [N772](N772-periods-read-as-offsets.md) | periods were read as offsets on the days when clocks change | fixed |
| [N773](N773-way-back-forgotten.md) | a release that was tried again was forgotten as the way back | fixed |
| [N774](N774-plant-makes-room-upstream.md) | a solar farm made room in a substation | fixed |
| [N775](N775-step-cut-after-another.md) | R6's fix let an on-or-off step be cut in two | fixed |
| [N776](N776-units-column-dropped.md) | a column `Units` was dropped | fixed |
| [V6](V6-choices-are-dropped.md) | confirmed choices were dropped in three ways | fixed |
| [V9](V9-lost-disk-drops-choices.md) | a home with an empty or old `data_dir` steered against its owner's choices | fixed |
| [Z1](Z1-second-phone-undoes-a-choice.md) | a second phone undid a choice | fixed |
| [Z2](Z2-opt-out-lost-when-event-moves.md) | an opt-out was lost when its event moved | fixed |
| [Z3](Z3-double-tap-undoes-itself.md) | a double tap undid itself | fixed |
| [Z4](Z4-old-departure-comes-back.md) | a departure that had been replaced came back as missed | fixed |
| [Z5](Z5-opt-out-in-an-outage.md) | an opt-out let nothing go in an outage, and hid the outage | fixed |
| [Z6](Z6-sums-count-a-silent-meter.md) | the sums counted a silent meter | fixed |
| [Z7](Z7-sums-do-not-say-what-they-lack.md) | the sums did not say what they lacked | fixed |
| [Z8](Z8-restart-forgets-a-cars-progress.md) | a restart forgot what a car had had | fixed |
| [Z9](Z9-cancelled-charge-now-is-misexplained.md) | a cancelled "Charge now" was put down to the departure | fixed |
| [Z10](Z10-cheap-enough-above-the-limit.md) | power was "cheap enough" at a price above the device's limit | fixed |
| [Z11](Z11-times-have-no-zone.md) | the home's page gave times in an unnamed zone | fixed |
| [Z12](Z12-opt-out-looks-like-a-fault.md) | an opt-out looked like a fault | fixed |
| [N762](N762-future-reading-blocks-true-ones.md) | a reading that was dated ahead kept out the true ones | fixed |
| [N780](N780-no-bid-cost-a-generator-its-grace.md) | a generator that had no bid at one gate had no grace at the next | fixed |
| [K3](K3-a-forged-head-after-an-upgrade.md) | Whoever could write to the store could replace the history just after an upgrade | fixed |
| [K4](K4-a-replica-that-was-away.md) | A replica that was away signed a second record once the log was put back | fixed |
| [N701](N701-slow-disks-end-every-term.md) | Slow disks under the replicas' log ended term after term | fixed |
| [N702](N702-paused-between-read-and-write.md) | A replica that was paused between its read and its write signed a second record | fixed |
| [N703](N703-a-slow-clock-hid-a-break.md) | A replica whose clock was behind signed a second record | fixed |
| [N746](N746-mixed-replicas-end-every-term.md) | An upgraded replica beside one of ead538d1 ended every term | fixed |
| [N790](N790-one-cut-is-repeated.md) | one cut was repeated until an obedient car was off | fixed |
| [N791](N791-a-gate-lifts-a-cut.md) | a gate just after a cut misread the house, and lifted the cut | fixed |
| [N792](N792-a-taper-hurries-the-next-stay.md) | a taper hurried a car's next stay | fixed |
| [N793](N793-a-cut-reverses-a-battery.md) | a small cut made a charging battery discharge | fixed |
| [N692](N692-silent-while-it-makes-its-evidence.md) | a host was silent while it made its evidence, and honest homes were left out beside a liar | fixed |
| [N693](N693-a-wait-failed-as-the-page-changed.md) | a browser test failed if the page was replaced just as it looked | fixed |
| [K60](K60-a-running-copy-of-a-coordinator.md) | A running copy of a coordinator made every interval stale | fixed |
| [K61](K61-a-new-key-in-mid-clearing.md) | An auditor that restarted with a new key after the exact opening cost the interval | fixed |
| [K72](K72-a-start-by-a-wrong-clock.md) | the README said that a host which starts by a wrong clock misses gates | fixed |
| [K17](K17-an-island-with-a-connection.md) | an island from an early plain `init` cleared against a connection | fixed |
| [N768](N768-a-backup-settles-unconfirmed.md) | a restored backup settled, and signed without end, while no node answered | fixed |
| [N769](N769-decomposed-account-twice.md) | an account of 0.3.0 with decomposed accents was entered twice | fixed |
| [N810](N810-outside-verifier-lacks-further-fields.md) | the outside verifier called a true ledger altered | fixed |
| [N830](N830-cap-against-the-configs-limit.md) | a supplier's cap was dropped after the limit was raised | fixed |
| [N831](N831-another-event-undoes-a-cancellation.md) | a change to another event undid an operator's cancellation | fixed |
| [N832](N832-refused-edit-drops-a-lift.md) | a refused edit dropped another event's lift | fixed |
| [N833](N833-other-periods-read-as-offsets.md) | periods with seconds, with hours alone or of several hours were read as offsets | fixed |
| [N834](N834-another-columns-unit.md) | a volume's unit was applied to the prices | fixed |
| [N835](N835-months-list-forgets-a-cancellation.md) | a month's list forgot a cancellation from after its end | fixed |
| [N836](N836-named-totals-become-a-member.md) | a row of totals with a name was entered as a member | fixed |
| [N837](N837-last-interval-not-settled.md) | `settle` dropped an ended chain's last interval | fixed |
| [N850](N850-upgrade-cancels-events.md) | one failed request at an upgraded VEN's first poll cancelled events | fixed |
| [N851](N851-stale-rows-over-a-newer-backup.md) | `recover` overwrote a newer backup's kW | fixed |
| [Leads](leads-of-homes-and-devices.md) | what two testers of homes and devices had no time for | fixed |
| [N852](N852-follower-floods-an-old-leader.md) | an upgraded follower's lists undid the operator's changes | fixed |
| [N853](N853-a-kw-lost-with-the-boards-machine.md) | a kW was lost with the authority and the auditor, unnoticed | fixed |
| [N854](N854-zone-leaves-an-event-unpaid.md) | after `zone`, an event at the turn of a month was paid never, or twice | fixed |
| [N856](N856-drop-unknown-voids-posts.md) | `recover --drop-unknown` voided confirmed prices | fixed |
| [N812](N812-a-leader-with-no-broker.md) | A leader that had lost its brokers kept the lead | fixed |
| [N870](N870-a-standby-had-watched-nothing.md) | A standby that kept running forked a restored ledger beside a wiped log | fixed |
| [N872](N872-two-slow-clocks-end-the-wait.md) | Two slow clocks ended the wait for every host | fixed |
| [N873](N873-a-console-behind-a-copy.md) | A console reissued an old price while a copy of its coordinator served the market | fixed |
| [N874](N874-a-forged-head-is-reissued.md) | The API reissued the price of a head that the leader refused | fixed |
| [N855](N855-a-restart-on-trial-undoes-a-choice.md) | a restart on trial undid a choice | fixed |
| [N890](N890-rounding-hides-a-broken-cap.md) | an hour that was over its cap was called kept | fixed |
| [N891](N891-terms-refuses-the-proposal.md) | `terms` refused what `envelopes` proposed | fixed |
| [N813, N814](N813-grace-ran-out-with-no-broker.md) | grace ran out while no broker worked | fixed |
| [N900](N900-a-look-moves-a-months-end.md) | a look at a paid month moved its end | fixed |
| [N901](N901-a-sheet-from-virginia.md) | a sheet with a state of VA was refused | fixed |
| [N902](N902-a-lost-correction-is-ignored.md) | a lost correction was ignored when it was entered again | fixed |
| [N903](N903-a-fees-unit.md) | a fee's unit was applied to the prices | fixed |
| [N904](N904-the-upgrades-zone-pays-twice.md) | the upgrade's `zone` paid an event twice | fixed |
| [N905](N905-a-tighter-cap-cancels.md) | a changed cap cancelled its event while the limit was lowered | fixed |
| [N880](N880-a-retry-below-the-least-current.md) | a retry below a car's least current lifted no cap | fixed |
| [N881](N881-an-agent-with-no-rows-hides-cuts.md) | a last agent with no rows turned off the check for cuts | fixed |
| [N882](N882-one-reading-puts-panels-behind-a-meter.md) | one reading below zero put the panels behind the meter | fixed |
| [N883](N883-an-assumed-fuse-stops-the-heating.md) | an assumed fuse stopped the car and the heating | fixed |
| [Generator](a-generator-is-counted-before-it-gives.md) | it made room under the fuse before it gave its setpoint | fixed |
| [Look](a-look-after-an-outage.md) | it stood for too few homes after an outage | fixed |
| [N694](N694-a-test-called-an-event-too-late.md) | a browser test could call its event after the event's start | fixed |
| [N920](N920-sleepers-vouch-for-each-other.md) | hosts that slept together bore out each other's old time | fixed |
| [N922](N922-an-untimed-home-is-hurried.md) | a slow disk that hung at a leader's first gate cost its home two more intervals | fixed |
| [N955](N955-a-restore-forgot-where-a-month-ended.md) | a restored authority paid an event twice | fixed |
| [N956](N956-a-corrected-sheet-undid-nothing.md) | a corrected sheet did not undo a mistyped kW | fixed |
| [N957](N957-a-sheet-cut-short-reached-no-node.md) | a sheet that was cut short never reached the auditor | fixed |
| [N871](N871-a-revoked-replica-writes-to-the-log.md) | A revoked replica of the auditor still wrote to the log's etcd | fixed |
| [N930](N930-a-slow-console-confirmed-an-unused-price.md) | a console whose clock was a little slow confirmed a price that was never used | fixed |
| [N931](N931-a-reading-at-the-gate-was-confirmed.md) | a reading just before a gate was confirmed, and an older one counted | fixed |
| [N932](N932-old-prices-were-read-back.md) | a console on an old disk briefly read back old prices | fixed |
| [N958](N958-the-end-of-a-chain-that-never-ran.md) | `chain-end` named a chain that had never run | fixed |
| [N959](N959-restored-releases-signed-with-ended-keys.md) | a restored folder of releases signed with ended keys | fixed |
| [N995](N995-an-offer-adopted-in-mid-call.md) | the authority missed a directory that the auditor adopted during its call | fixed |
| [N940](N940-a-mistyped-program-cancelled-an-event.md) | a mistyped `program_id` cancelled a running event | fixed |
| [N960](N960-a-mistyped-agent-could-not-be-taken-back.md) | a mistyped agent could not be taken back | fixed |
| [N961](N961-a-member-was-taken-for-a-total.md) | a member was taken for a row of totals | fixed |
| [N996](N996-tables-lacked-late-receipts.md) | CSV and Parquet exports lacked late receipts | fixed |
| [K53](K53-a-cut-off-concentrator.md) | a concentrator that was cut off cost its cells an interval, and never got them back | fixed |
| [N892](N892-no-price-beside-a-fresh-one.md) | `status` said that no price could be set, beside a fresh one | fixed |
| [N941](N941-an-empty-charger-hurries-the-next-car.md) | a departure that passed while an empty charger was offline hurried the next car | fixed |
| [N942](N942-charge-now-outlasts-the-stay.md) | "Charge now" outlasted an unplugging that was told late | fixed |
| [N943](N943-a-car-plans-on-the-heatings-room.md) | a car planned on the room that the heating must take | fixed |
| [N944](N944-the-first-car-to-leave-is-late.md) | of two cars, the one that left first was late | fixed |
| [N945](N945-a-slow-clock-cuts-a-car.md) | a car whose stamps were slow was cut to zero | fixed |
| [N946](N946-a-cut-is-learnt-as-a-ceiling.md) | a car that draws 1 A under its limit was capped at a cut | fixed |
| [N947](N947-a-silent-meter-lets-a-battery-export.md) | beside a silent meter, a battery exported against its setting | fixed |
| [N949](N949-a-silent-inverter-makes-room.md) | a silent inverter still made room | fixed |
| [N950](N950-the-next-car-inherits-a-taper.md) | a car that came between two gates was capped at the last one's taper | fixed |
| [N1200](N1200-stopped-readings-count-as-live.md) | readings that had stopped counted as live for ten minutes | fixed |
| [N1201](N1201-a-slower-car-is-late.md) | a car that was slower than the one before was late | fixed |
| [N1202](N1202-heating-takes-a-cars-room-late.md) | heating that began late in a stay left the car short | partly fixed |
| [N1203](N1203-a-removed-load-point-counts.md) | a load point that was removed from evcc counted for good | fixed |
| [N985](N985-late-at-the-first-stay.md) | a car that was slower than its file said was late at its first stay | fixed |
| [N986](N986-one-point-among-commas.md) | one row that was typed with a point left out a whole host | fixed |
| [N933](N933-no-prices-just-after-a-start.md) | a console read back no prices just after its start | fixed |
| [N948](N948-the-grid-meters-clock-went-back.md) | a grid meter whose clock was set back was not followed again | fixed |
| [N951](N951-a-frozen-meter-ahead-was-live.md) | a frozen meter counted as live if its stamps were ahead | fixed |
| [N997](N997-a-sign-in-page-ended-the-ven.md) | a token was never renewed if its end was answered with 200 | fixed |
| [N1021](N1021-frozen-ends-beat-a-later-settlement.md) | a month that was settled anew after `zone` left an hour unpaid | fixed |
| [N1022](N1022-a-total-with-an-agent-was-paid.md) | a row of totals that also added up the agents was paid | fixed |
| [N1023](N1023-an-invitation-outlasted-its-agent.md) | an invitation for a neighbour's box outlasted `--not-agent` | fixed |
| [N1011](N1011-a-recovered-key-is-shut-out.md) | a replica's recovered key to etcd ended with the one before it | fixed |
| [N1012](N1012-a-moved-log-has-no-key.md) | a replica whose log moved had no key to it | fixed |
| [N1013](N1013-a-backup-names-the-shared-key.md) | a restored authority stopped renewing keys to etcd | fixed |
| [N1014](N1014-a-revoked-lone-coordinator-goes-on.md) | a revoked lone coordinator went on getting records signed | fixed |
| [N1020](N1020-a-few-boxes-stop-the-market.md) | a few homes on their own hosts stopped a fleet of gateways | fixed |
| [N998](N998-the-hostile-brokers-test-failed-now-and-then.md) | the test of a hostile broker failed now and then | fixed |
| [N1050](N1050-new-cells-passed-for-an-outage.md) | cells of homes that had yet to run passed for an outage | fixed |
| [N987](N987-a-mode-overloads-a-phase.md) | a battery with modes went on giving past the fuse of its phase | fixed |
| [N1035](N1035-an-assumed-fuse-starves-a-car.md) | an assumed fuse gave a car nothing beside an ordinary house | fixed |
| [N1036](N1036-an-inverter-is-lost-with-its-meter.md) | an inverter that was lost with its meter still made room | fixed |
| [N1037](N1037-two-least-currents-do-not-fit.md) | of two cars whose least currents did not both fit, one was late | fixed |
| [N1039](N1039-an-assumed-fuse-beside-a-deaf-car.md) | an assumed fuse cut the heating beside a car that could not be steered | fixed |
| [N1040](N1040-an-overdue-car-takes-the-room.md) | a car whose departure had passed starved one that could be ready | fixed |
| [N1052](N1052-the-lead-left-a-generator.md) | the lead moved away from a generator, for two homes | fixed |
| [N1024](N1024-a-refusal-bars-the-way-back.md) | after a refused set, 0.3.0 could not read the auditor's log | fixed |
| [N1025](N1025-a-fast-clock-freezes-the-daily-secret.md) | a clock that was once ahead froze a home's daily secret | fixed |
| [K38](K38-two-copies-use-one-seal.md) | two copies of a home's machine put two bids under one seal | fixed |
| [K50](K50-a-gate-before-the-auditors-first-start.md) | A gate that closed before the auditor first started was stale | fixed |
| [N704](N704-a-fork-past-records-under-an-ended-key.md) | After the auditor's key was ended, the ledger forked past a host in reach | fixed |
| [N705](N705-a-true-ledger-taken-for-forged.md) | A true ledger under an ended key was taken for forged | fixed |
| [N760](N760-later-prices-hide-a-loss.md) | a post of later prices hides the loss of those that wait | fixed |
| [N761](N761-hang-up-ends-prices-lost.md) | a closed connection to the auditor ends `prices_lost` | fixed |
| [N770](N770-sheets-given-again-undo-a-kw.md) | sheets that were given again after a restore undid a kW | fixed |
| [N777](N777-a-hold-is-lost-in-a-restore.md) | after a restore, a change of the auditor's key was not held | fixed |
| [N778](N778-a-second-new-chain-starts-terms-early.md) | correcting a new chain's first gate started pending terms early | fixed |
| [N800](N800-a-member-that-slept-hides-a-restore.md) | A plain etcd that is put back behind a paused member got a thief a second record | fixed |
| [N921](N921-all-lines-cut-with-the-broker-up.md) | a generator's grace ran out while every host's line was cut | fixed |
| [N923](N923-a-slow-disk-adopts-too-late.md) | a directory just before a gate left out a host with a slow disk | fixed |
| [Q8](Q8-one-bit-costs-other-agents.md) | one flipped bit in a sealed file left out other agents | fixed |
| [N1065](N1065-a-clock-that-is-set-right.md) | a host whose clock was set right held, since its neighbours were down | fixed |
| [SC21](SC21-a-refused-event-lifts-the-operators-cap.md) | a supplier's refused event later lifted the operator's own cap and guard | fixed |
| [SC22](SC22-a-plan-overwrites-a-fixed-one.md) | one day's plan overwrote the next day's fixed one | fixed |
| [SC16](SC16-a-plan-without-confirmed-prices.md) | a plan was fixed without the prices that another console had confirmed | fixed |
| [SC8](SC8-the-plan-is-cut-to-the-target.md) | the plan was cut to the peak target, though every reading was above it | fixed |
| [SC9](SC9-the-plan-is-an-hour-off.md) | after the clocks changed, the plan was an hour off | fixed |
| [SC15](SC15-a-plan-of-one-hour.md) | after a change of zone, tomorrow's plan had one hour | fixed |
| [SC7](SC7-a-running-hours-verdict.md) | a running hour's verdict was wrong wherever its cap changed | fixed |
| [SC14](SC14-an-event-moves-to-the-earlier-gate.md) | an event's time in the minute after a gate stood for that gate | fixed |
| [CO2](CO2-a-late-nomination-moves-a-closed-interval.md) | a nomination that was posted after a gate changed that gate's import | fixed |
| [CO4](CO4-a-post-misses-the-gate-that-it-names.md) | a post was answered with a gate that it missed | fixed |
| [CO3](CO3-a-cut-off-console-denies-posts.md) | a console that was cut off from etcd denied confirmed posts, with 200 | fixed |
| [CO6](CO6-health-goes-back-to-fresh.md) | `/api/health` went back to `fresh` as an outage ended | fixed |
| [OP5](OP5-a-restore-revives-a-schedule.md) | a restore brought a withdrawn schedule back into force | fixed |
| [PR5](PR5-a-relief-shows-one-home.md) | while a fleet was rolled out, a relief showed one home in the ledger | fixed |
| [PR3](PR3-a-substations-bounds.md) | a substation's bounds were checked only as its file was signed | fixed |
| [PR1](PR1-a-cancelled-event-names-paused-homes.md) | an event that was cancelled before it began named every paused home | fixed |
| [PR2](PR2-a-viewer-is-told-who-is-away.md) | a viewer was told which homes were away | fixed |
| [RP12](RP12-a-lost-generator-fires-no-alert.md) | a lost generator fired no alert | fixed |
| [OV1](OV1-overload-costs-a-right-answer.md) | busy homes and lost packets gave a wrong price | fixed |
| [CO1](CO1-brokers-outage-gives-a-false-answer.md) | the market cleared while the generators' brokers were away | fixed |
| [LI2](LI2-returning-homes-hold-up-their-cell.md) | homes that came back held up their cell until the leader dropped it | fixed |
| [CO8](CO8-a-successor-publishes-a-false-shortage.md) | a new leader published a shortage of the wrong size | fixed |
| [TG1](TG1-a-stalling-home-is-left-out-every-other-interval.md) | a home that stalled at each gate was left out again and again | fixed |
| [TG2](TG2-one-home-of-a-young-cell-made-the-market-stale.md) | one home of a young cell made the market stale | fixed |
| [TG3](TG3-a-broker-that-kept-restarting-stopped-the-market.md) | a broker that kept restarting stopped the market | fixed |
| [TG4](TG4-a-generator-that-missed-the-last-record-got-no-wait.md) | a generator that missed the last record got no wait | fixed |
| [TG5](TG5-a-stale-interval-let-the-next-drop-a-cell.md) | a stale interval of another cause let the next one drop a cell | fixed |
| [CO5](CO5-a-concentrator-cut-in-a-pass-keeps-its-cells.md) | a concentrator that lost its brokers in a pass kept its cells | fixed |
| [CO7](CO7-a-cell-that-cannot-send-proofs-never-moves.md) | a cell whose proofs could not reach the auditor never moved | fixed |
| [CO9](CO9-a-cell-never-gets-the-record.md) | a cell that was cut off after its total never got the record | fixed |
| [LI1](LI1-copies-of-the-directory-fill-the-line.md) | copies of the directory filled a concentrator's line | fixed |
| [KN34](KN34-starved-brokers.md) | the homes of starved brokers all left them and logged in again | fixed |
| [KN36](KN36-starved-members.md) | starved etcd members took each other for lost | fixed |
| [KN62](KN62-generators-crowd-out-cover.md) | a small fleet with many generators was stale when one home was down | fixed |
| [KN71](KN71-a-missed-subscription.md) | NATS could miss a subscription that was made as a message crossed the route | fixed |
| [KN75](KN75-a-dead-generator-pins-the-lead.md) | while a generator was down, a leader that was cut off from a few homes kept the lead | fixed |
| [TC1](TC1-a-slow-auditor-backdates-posts.md) | while the auditor's clock was slow, posts changed gates that had closed | fixed |
| [TC2](TC2-an-acknowledgement-outlives-its-alarm.md) | an acknowledgement silenced later returns of its alarm | fixed |
| [TC3](TC3-a-slow-clock-drops-the-meter.md) | a coordinator's slow clock dropped every dated reading from MQTT | fixed |
| [TD1](TD1-a-paused-home-is-paid.md) | a paused home was paid for an event that was called for the next gate | fixed |
| [KN53](KN53-hosts-with-no-daily-key.md) | a stolen key read all past setpoints of a host that had not joined by invitation | fixed |
| [KN26](KN26-a-second-death-loses-a-credit.md) | a home that died twice lost the credit for an interval in which it had acted | fixed |
| [TD9](TD9-a-ninth-access-token.md) | an OpenADR client's ninth access token ended its first | fixed |
| [KN12](KN12-a-split-event-counts-twice.md) | a supplier's split gave a month one event too many | fixed |
| [TC4](TC4-a-leader-with-a-bad-mtu.md) | a leader that lost only large packets from its concentrators kept the lead | fixed |
| [TC5](TC5-a-concentrator-with-a-bad-mtu.md) | a concentrator that lost only large packets to its brokers kept its cell | fixed |
| [CP1](CP1-a-woken-console-calls-a-fresh-interval-stale.md) | a console that woke from a pause called a fresh interval stale | fixed |
| [N1026](N1026-a-switch-with-an-old-leader.md) | a switch of protocol was signed while the leader could not speak it | fixed |
| [N1051](N1051-a-revoked-coordinator-that-was-down.md) | a revoked coordinator that was down got stale records signed | fixed |
| [N1300](N1300-a-ven-beside-an-older-auditor.md) | a coordinator with a VEN got no record from an auditor of 0.3.0 | fixed |
| [OP4](OP4-late-stale-records-paid-the-wrong-member.md) | late stale records paid the wrong member | fixed |
| [OP6](OP6-recover-hid-lost-accounts.md) | `recover` hid that confirmed changes to accounts were lost | fixed |
| [OP1](OP1-a-new-box-was-confirmed-too-early.md) | a member's new box was confirmed too early | fixed |
| [OP8](OP8-two-homes-got-one-number.md) | two homes held good certificates for one host | fixed |
| [OP3](OP3-an-invitation-kept-its-old-rating.md) | an unused invitation kept its old rating | fixed |
| [KN4](KN4-an-early-copy-outran-the-ancestors.md) | nodes accepted a directory that lacked an earlier change | fixed |
| [RP4](RP4-refused-setpoint-blocks-run.md) | a refused setpoint kept an engine from being stopped | fixed |
| [RP5](RP5-setpoint-rewritten-each-second.md) | an engine's registers were rewritten each second | fixed |
| [CN13](CN13-engine-that-is-out-takes-load.md) | an engine that was taken out went on starting | fixed |
| [CN7](CN7-restart-reverses-an-outages-ramp.md) | a restart in an outage's ramp sent a generator back up | fixed |
| [CN3](CN3-unreachable-engine-is-confirmed.md) | a generator that could not be reached was cleared and confirmed | fixed |
| [CN10](CN10-slow-generator-is-confirmed.md) | a generator that was 20 to 40% short raised no alarm | fixed |
| [KN23](KN23-tripped-generator-is-counted-again.md) | a tripped generator was counted again and again | fixed |
| [CN8](CN8-unequal-ramps-freeze-a-generator.md) | unequal ramps and old readings froze a generator | fixed |
| [CN4](CN4-engine-moves-on-an-uncommitted-bid.md) | an engine stopped, or took load, on a bid that never cleared | fixed |
| [CN5](CN5-stopped-engine-is-restarted.md) | an engine that stopped in a lost link was restarted at once | fixed |
| [CN6](CN6-old-disk-cuts-the-least-rest.md) | an old disk cut an engine's least rest | fixed |
| [CN9](CN9-silent-unit-stops-a-heartbeat.md) | a silent unit stopped its neighbour's heartbeat | fixed |
| [CN11](CN11-engine-held-below-its-least.md) | an engine that warmed up slowly was held below `min_kw` | fixed |
| [KN61](KN61-needed-engine-stops.md) | an engine that an island needed stopped | fixed |
| [TD3](TD3-paused-engine-is-sold.md) | a paused engine was sold at full output as it stopped | fixed |
| [TD5](TD5-homes-sums-lack-a-device.md) | a home's sums lacked an overloaded or silent device | fixed |
| [CN1](CN1-relieved-homes-do-not-hold.md) | relieved homes moved in a stale interval | fixed |
| [CN2](CN2-relieved-panels-ignore-their-setpoint.md) | relieved panels gave all their sun against the record | fixed |
| [CN14](CN14-relief-locks-an-island.md) | after a relief, one shortage locked an island for a day | fixed |
| [CN12](CN12-pause-waits-in-an-outage.md) | in an outage, a pause waited for the next gate | fixed |
| [CN15](CN15-late-currents-stop-the-car.md) | currents that came just after the power stopped the car | fixed |
| [KN2](KN2-two-members-started-on-a-copy.md) | two etcd members started on a copy, and lost confirmed entries | fixed |
| [PR4](PR4-an-inventory-gave-the-operator-the-auditors-key.md) | an inventory gave the operator the auditor's key | fixed |
| [RP11](RP11-one-machine-in-two-spellings.md) | one machine in two spellings served both parties | fixed |
| [OP7](OP7-later-steps-broke-an-inventorys-folders.md) | later steps gave an inventory's machines folders that did not work | fixed |
| [RP8](RP8-the-copy-command-locked-every-unit-out.md) | the printed copy command locked every unit out | fixed |
| [RP9](RP9-roots-files-stopped-a-unit.md) | a restore or a copy by root stopped a unit | fixed |
| [RP7](RP7-a-ledger-name-with-a-final-dot.md) | ledger members whose names end in a dot never started | fixed |
| [TT1](TT1-replayed-sheets-lost-a-kw.md) | sheets that were given again after a restore lost a confirmed kW | fixed |
| [TT3](TT3-move-in-ignored-the-fuse.md) | `--move-in` ignored the fuse in its file | fixed |
| [OP2](OP2-going-back-deleted-a-plan.md) | going back to 0.3.1 deleted a plan, shedding, substations and counts of kinds | fixed |
| [RP6](RP6-a-ledger-at-ipv6-names.md) | ledger members whose names had only IPv6 addresses never started | fixed |
| [TT5](TT5-number-formats-opened-second-accounts.md) | other formats of a number opened second accounts | fixed |
| [TT4](TT4-one-kind-of-boxs-wheels-reached-every-box.md) | one kind of box's wheels reached every box | fixed |
| [TT6](TT6-a-flipped-bit-ended-a-boxs-updates.md) | one flipped bit ended a box's updates | fixed |
| [KN11](KN11-outage-with-no-ramp.md) | an outage had no ramp without a report, or on a file gateway | fixed |
| [PG2](PG2-second-outage-replaces-the-first.md) | a second outage replaced the first without a word | fixed |
| [KN14](KN14-probe-is-not-bid.md) | curtailed panels gave more than was bid | fixed |
| [TD4](TD4-undated-parquet-is-cleared.md) | Parquet with no `interval` was cleared without `unchecked` | fixed |
| [TD6](TD6-panels-pass-the-rating.md) | panels gave more than the rating that they were cut to | fixed |
| [TD7](TD7-panels-flap-over-the-envelope.md) | panels with no `available_kw` flapped over the envelope | fixed |
| [TD8](TD8-paused-car-is-cut-again.md) | a car with no setpoint was cut again for each cut | fixed |
| [TD10](TD10-rounded-limit-hides-the-sun.md) | an inverter with a limit in whole percents lost its sun | fixed |
| [PG12](PG12-event-promises-a-saving.md) | an event promised a saving that did not come | fixed |
| [PG13](PG13-battery-with-no-room.md) | a battery with no room was said to wait for its price | fixed |
| [PG14](PG14-threshold-lacks-the-fee.md) | a battery's threshold lacked the fee | fixed |
| [PG15](PG15-full-car-is-held-back.md) | a full car was said to be held back | fixed |
| [PG16](PG16-choice-in-an-outage.md) | a choice in an outage was not named | fixed |
| [PG17](PG17-car-after-a-full-one.md) | a car that followed a full one charged flat out | fixed |
| [PG18](PG18-stopped-sums-rise.md) | sums that had stopped rose once more | fixed |
| [PG19](PG19-narrow-phone.md) | the home's page did not fit 320 px | fixed |
| [TF5](TF5-a-move-out-barred-a-substation-in-silence.md) | a move-out put a substation out of bounds in silence | fixed |
| [TH1](TH1-ramp-limit-keeps-an-engine-on.md) | with the default ramp limit, an engine never stopped | fixed |
| [K63](K63-a-lossy-line-is-left-out.md) | a healthy host on a lossy line was left out again and again | fixed by [the rule of doubt](../design/doubt.md), but for a first stall in a large cell |
| [N1053](N1053-a-new-leader-forgets-an-outage.md) | a new leader does not wait for the hosts that an outage took | fixed |
| [K70](K70-a-leader-cut-off-from-a-few.md) | hosts were left out while brokers were apart, and a leader that was cut off from a few kept the lead | fixed |
| [K11](K11-prices-with-no-unit.md) | prices in cents per kWh, with no unit, passed as per MWh | fixed |
| [T8](T8-a-relief-called-as-a-gate-closes.md) | a relief with no start was refused if a gate closed as it was called | fixed |
| [T9](T9-a-relay-that-read-every-socket.md) | any cut in a campaign could stop etcd, on a machine with many sockets | fixed |
| [KN79](KN79-no-cell-left-a-slow-machine.md) | no cell left a slow machine | fixed |
| [FD1](FD1-the-leader-waited-for-homes-that-were-back.md) | the leader waited until the deadline for homes that were back | fixed |
| [FD2](FD2-a-cell-that-was-cut-off-kept-its-doubts.md) | a cell that was cut off kept its doubts until the deadline | fixed |
| [FD3](FD3-a-closed-connection-was-taken-for-a-death.md) | a closed connection was taken for a death | fixed |
| [FD4](FD4-each-pass-had-the-whole-allowance.md) | each pass had the whole allowance | fixed |
| [FD5](FD5-a-late-echo-passed-for-a-queue.md) | a late echo passed for a queue | fixed |
| [FD6](FD6-one-outage-cost-a-home-its-longer-wait.md) | one outage cost a home its longer wait | fixed |
| [FD7](FD7-lossy-lines-passed-for-a-crowd.md) | lossy lines passed for a crowd that had gone | fixed |

## Suspected, and tried without harm

Anonymous handshakes have no limit on CPU. Two processes replayed a TLS greeting as fast as they could, from one address or 5,000, at the coordinator, a host or the auditor of 300 homes
on direct links. Clearing took up to 1.2 s instead of 0.2. Every interval was fresh with nobody left out, even when a host was restarted during the flood.
