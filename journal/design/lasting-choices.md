# Lasting choices

**The problem.** An owner's choices can't be worked out again, and they lived in one file in the `data_dir`, which the manual
calls safe to lose. Within 18 s of such a loss, a battery at 60% was discharged below a chosen reserve of 80%.

Only the last option was built. The others were ruled out by argument, so they have no figures.

| option | why or why not |
|---|---|
| Pause whenever the file is missing | Every new home would start paused, and an old file would still pass |
| A retained MQTT message | A home need have no broker, and a broker need not save to disk |
| The cell's encrypted copy | It would cover a whole disk. But it is in a server's memory, comes only after the first bid could be made, and its size must not show a choice |
| Numbered copies beside the home's file, and in memory | Chosen. It needs nobody else, and is known before the first bid |

The copy in memory covers a whole folder that is put back without a boot, and a folder of settings that can't be written.

Release 0.3.0 writes no number. Such a file beside a numbered spare is either an old backup, or a choice made after going back to
that release. Dates of files don't tell which, since copying changes them. At first the home always took the spare and paused, which [dropped a choice](../bugs/N855-a-restart-on-trial-undoes-a-choice.md). It now does so only if the file may be a backup.

**An opt-out** is a choice like the others, and names hours. An event has no identity that outlasts a cancellation, so overlap is
the only sure link. Carrying an opt-out to any event of the same day would cost credit that its owner never gave up. So then the
owner is only told.

**What it cost.** A choice takes four writes in place of one. A charging car's count is written every 0.1 kWh. Release 0.3.0 reads
the choices, but not the opt-outs.

**What is left.** A box that boots from an old copy of its whole disk has only old copies. The cell's copy of its setpoints shows that it has run since, so it pauses itself.
It can't tell without that copy, nor within an hour, which a full disk could also explain. It also pauses needlessly if only its `data_dir` was put back before a boot, or if no choice was ever made.
