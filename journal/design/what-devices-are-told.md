# What devices are told

**The problem.** `services/host/store.py` had 991 lines and 39 attributes, seven of them optional versions of the setpoints. It guessed from gaps in the journal whether its disk was an old copy,
and after a jump of its clock it asked others whether the jump was real. Thirteen tests of wrong answers failed on those guesses: an old disk sent a generator back (W16), a lost one took fresh setpoints away (N14),
a boot in an outage dropped the hold (N9), a generator that was out was started (N381), and servers that had slept too talked a suspension away (N344). The journal's rows also differed from what was told (N680).

**The choice.** One value, `Silent`, `Offering` or `Steady`, around one `Memory`. The guesses became two rules: a disk alone moves no device, and a jump ends the interval's freshness.
A study had tried each rule as a patch of a few lines:

| rule | failing tests that passed | passing tests that objected |
|---|---|---|
| a copy at the cell | N14 | 5 |
| a disk alone moves nothing | 2 of W16's 3 | 27, which held after a boot with no leader |
| only a record starts a generator | N381 | 0 |
| a jump ends freshness | 5 of N344's 6 | 12 |

The 27 are a real trade. A host that boots and reaches nobody reads the same disk whether or not that is old, so holding is right in one history and goes back in the other.
Silence is right in both, and costs a gateway nothing, since its file stays. The signed head wins back the common outage, in which only the ledger is down.

**What was rejected.**

- *One memory for records and holds.* Holds can run ahead of the records, by a wrong clock or with no period, and must then be undone. So `settled` follows the records, and `holds` keeps each hold by its interval.
  A late record starts from its own interval's hold, which is all that N680 needed. The old code kept only the newest hold, and fell back to the setpoints from before any cut.
- *Setpoints from outside the journal as a third memory.* They now replace `settled`, and older records are only saved. That removed five attributes.
- *Encrypting the copy under the seal key.* The auditor has that. The key is derived from the host's Ed25519 signature of a fixed text, which is never sent, so no new secret is stored or handed out.
- *Compressing the copy,* whose length would then tell of its contents.
- *Returning the copy with the head,* which would work with no leader. But it could then come after the records that need it. A summons comes before them.
- *A nonce signed into the head.* Then one fetch could not serve many hosts. The relay fetches after the question, and the host holds the signed time against its own clock.

**Wrong guesses, and what found them.**

- A host with no other source treats a late record of its last pass as acted on, since its disk may be a copy from just before the act. I first applied that to passes of the present life too.
  Simulator seed 84 then moved devices after a jump of the clock. It now covers only the passes that the journal had at the start.
- I saved every hold. One made from the note, on an old journal and by a clock as old, then hid the note at the next start, and the generator went back from 36 kW to 14. None is saved while the journal is behind.
- A host whose clock jumped stayed in its pass, was counted, and then held, so supply and demand differed. It now leaves the pass.
- Dropping `grants` from the kinds of entry made files of 2374d0c unreadable where a grant shared one with records. A journal that it really wrote is now a test.

**What it costs.** A clock that is stepped in mid-clearing costs that host the interval, where it used to cost nothing. Five of the first 400 simulator seeds showed that, so the fault now excuses its host for that one interval.
A home sends 512 bytes more in each interval, which take 5 µs to seal. A host of 12,500 homes sends 2 MB, which take 0.9 ms, 2 s after it has acted. [What no host can tell](../../docs/host-disk.md#what-no-host-can-tell) lists the rest.
