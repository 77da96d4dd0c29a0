# Phases in one table

> **Superseded in part** by [prepared-pass.md](prepared-pass.md). The phases of the pass have changed.

## The problem

At `fec1eb0` a host's place in a pass was spread over a generator, a tuple of strings, four optional fields and two flags. The
coordinator returned a bare `None` for nine different reasons, and the order of saving and sending was a promise in a docstring.
An outside review deleted nine defences one at a time, and no test noticed. An auditor and a broker were about to join the pass.

## Options

| option | verdict |
|---|---|
| one coroutine for each role, which reads top to bottom | the best to read, but "may this message be answered now?" is then hidden in the program counter. That question is what keeps a home private. Not built |
| a state-machine library | adds a dependency to every home, to hold three dictionaries. Not built |
| a pure function from state and event to new state | a host's state is arrays of hundreds of megabytes, changed in place. Not built |
| **mutable machines with a table of moves, whose step returns what to save, send and do** | built: `protocol/phases.py`, `protocol/step.py` and `protocol/timeouts.py` |

A job's result comes back as an event. So a reply that must wait for the disk can't be in the same step as the save, and the order no
longer rests on a comment. `services/driver.py` is the only code that carries a step out, for the real services and the simulator alike.

## How we knew that nothing broke

The work was cut in three, so that the first two could be proved harmless.

| commit | change | evidence |
|---|---|---|
| `aef44c9` | files moved | a digest of 200 simulator replays was the same before and after |
| `f5f306b` | words renamed | the same digest again |
| `5a55b3d` | the machines | replays change, since events are ordered anew. So: new seeds, and 92 deliberate breakages of the defences, each of which must fail a test |

Six of the 92 survived at first, and each now has a test. None was a defence that the rewrite had lost.

## What went wrong

- Moving the etcd supervisor out of the package took its logger out of the `hushgrid` tree, where only warnings are written. Members
  silently stopped saying why they were waiting. The simulator's digest could not see it, and one test on real processes did. We first took that for a flaky test.
- Renaming by pattern also renamed ordinary English ("will", "book", "watch"). Every page had to be read again.
- Drawing gossip more often in the simulator changed what old seeds meant, so seeds that were pinned for a past bug no longer told that story.
  The tests now pass the old draw.
- A test stalled a host by moving its clock. That no longer reached a stall *inside* a step, and nothing failed. Only the deliberate breakages showed it.

## Conservation

After the secret rounds and after the open ones, a host asserts that it holds what it began with, plus what it heard, less what it sent. It compares
the sums of two columns, modulo 2^64, since every column goes through the same code. The certificate would catch the same bug, but could not say which host had it.
