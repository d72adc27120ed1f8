# One owner for who has left, and one for silence

**The problem.** Functions in five stages of `verdict` each judged whether a replica had left. The doubts about unheard runs were methods of the inquiry, so any could read the clock, call the roll or change the report. Fixes there often caused the next bug.

## The design

| Package | Takes | Gives |
| --- | --- | --- |
| `scope` | Bounds and logs | `Extent`: the range on each compared log |
| `roster` | An `Extent` | Each lineage's `End`, its `Standing` (stays, left or unknown), its `Heirs`, and who lists it |
| `silence` | Those, the question and an answer | `Suspicions`, and a `Doubt` from the room's traces or from a `Roll` |

Neither new package waits, reads the clock or calls a recorder. `verdict/unheard.go` does, in about 170 lines.

## What was tried

- **A roster that is complete when it is made** doesn't fit yet. Whether a restore continues a state depends on which lives the question needs, and under `--until` more are needed only after that is known. So ends are made in two steps, `EndAt` and `AtBound`, and are passed to `silence` beside the roster.
- **One state for each replica** was the first idea. But the stages ask about a lineage's last state, of which a replica may have several, so `Standing` is that of an `End`.
- **A wrong guess:** `movedOn` in `damage.go` was counted among the tests of leaving. It asks whether damage was mended, and stayed.

## Checked

`sameanswers` compared 6,916 answers of 703 tests before and after, and none differed.

## Left to do

The rules were moved, and not merged. `roster` still orders lists in two ways: by how far their logs got, for who is in use, and by time, for who ran on unheard. [Each drop's position](where-a-list-was-given.md) could replace both, but only for runs of level 3. The sweeper's shorter test of skips [has since joined them](one-owner-for-each-fact.md).
