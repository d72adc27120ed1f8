# The verdict's second core

This replaces [the earliest split](earliest-split.md) and [the first oracle](oracle.md). How its answers are judged is in [real states](real-states.md).

## The problem

The first core made findings by pairs of lives inside windows, and reconciled them with look-backs of 512 or 2,048 positions. Its answers changed with distance, and its cost was quadratic in lives. It failed 51 of 60 collected cases, got 1,565 of 360,114 three-event rooms with a restore wrong, and named the page's event on about a fifth of a simulated week's pages. Single fixes had stopped converging.

## What the prototype had shown

| Rule | Evidence |
| --- | --- |
| Define a split by matches and stretches of two lineages, with no distance | None wrong in 54.9 million rooms whose restores carry `from` |
| Match on events that tie keys, not key by key | Key by key failed 16,588 of 296,352 healthy rooms with cascades; tied, none of 70.4 million |
| Five rules for blind starts | Without them 5.1 of 27.3 million were wrong |
| Only twins are clean under every reducer | Another reducer made a split of 12,102 in 108,056 other agreements. "Clean once, clean for ever" failed there. |
| Bisect constructed cuts for an order split | 1.1 s, against 108 s by swapping neighbours |

It had not built stored marks, resuming, `disputed`, or tied keys and blind starts together with restores. Nearly all the work, and nearly all the faults below, lay in those.

## The shape

`judge` is the definition, for two lineages. It can be given whole logs, which is the oracle, or one match at a time, which is what `pass` does. So the definition is written once, and the campaign's demand that both agree tests only the pass's forgetting.

| Choice | Instead of | Why |
| --- | --- | --- |
| Rounds, each taking the greatest match of all lanes | The prototype's lockstep on each key's n-th use | An event that ties keys has no n-th use, and a round can be saved, resumed and read in parallel. |
| Guess, and rewind with a hint if a later record refutes it | Waiting until it is certain | Nothing is certain in a growing log: a hole may fill, and an ended lane may matter again. With a patience in the rule, answers depended on distance once more. With a rewind it only sets the cost. |
| An exam: the book keeps the replays on which its splits rest, and a reducer that gives the same results may use all of it | Marks keyed by reducer and version; or judging every stored split again | The first sweeps a week again at each deploy. The second costs a query as many replays as the room has had incidents. The exam is at most 512 calls, and needs no version from the user. |
| Rank by the logs' order, and descend while another split lies in the chosen one's cut | The design's causal depth | Depth needs every ancestor, which retention and gaps take away, and padding changes it. The descent reads a few cuts, and still names a split with no other among its ancestors. |
| A replay gets at most 256 of its stretch's keys beyond its own | All of them | A long stretch would cost its events times its keys. |
| Links by `from`, else by cut and state hash, worked out again once a drift is found | Links fixed before the pass | A running hash misses drifts, so a resync that undoes one passed for a restart. |

## What failed on the way

The counts are of rooms that the judge by real states rejected, or in which two ways to ask disagreed.

| Stage | Tiny rooms | Campaign |
| --- | --- | --- |
| First complete core (59 of 60 cases) | 500 of 26,521 | |
| After the first fixes | 182 of 66,295 | |
| After more fixes, mostly of healing and links | 20 of 129,518 | 97 of 11,904 |
| After those of skips and ranges | 2 of 65,005 | 26 of 11,904 |
| After those of blind starts | 15 of 645,457 | 20 of 49,592 |
| After thinning was added, and mended | 0 of 387,733 | 20 of 63,300 |
| The long run | 0 of 21 million, in two whole families | 55 of 302,522, and 41 after three more fixes |

The judge grew stricter meanwhile (pages, wrong reducers), so later counts are of harder questions.

**A skip had a place.** Putting a skipped event before its first descendant, with dependencies both ways, joined stretches that depended on how far the lanes had been read. Now nothing waits for a skip, and its effect is tried on what the lineage held at that descendant.

**Blind starts were judged on what only one side had recorded.** The design refuses at any drift or duplicate in a blind stretch. But the pass may go by such a stretch before the blind lane begins, so the oracle refused where the pass agreed, in 14 of 26 failures. Making all lanes begin at once didn't look promising: a lone witness's drift is still forgotten between rounds. The rule that holds in any round is that such a fault counts only by the difference that it is seen to leave, in a key's first use or in the state hashes. For the same reason a blind difference that heals is dropped, unless the roots had one cut: a lost cascade may have touched a key on one side alone.

**"Can't be compared" was a finding of a pair.** A replica that had moved away a week ago lacks events that the others have lost, and so every deploy refused its room for a moment as it passed the edge of retention: 57 of 192 healthy rooms, with the next fault. It is now a property of the room: matches must lead from each lineage in use to each other.

**An ended lane spoke for its copies.** What two ragged ends showed was taken to hold for every lineage through there, though the copies had lanes of their own.

**The screen compared digests that lost events had shifted.** Two lanes with equal starts and different roots then never met, and an order split between them went unmarked.

**A thinned stretch was trusted across ranges.** The sweeper's proof that some events' order doesn't matter holds for its own cut. A query that ends elsewhere must prove it again: trusting it gave false `reducer` refusals in four rooms of one run, and other answers in two.

**The first own hash at a cut stood for the cut.** A drift after it, shown only by a repeated event, gave `agree`.

**A discarded book went on.** When the logs no longer fitted the marks in the middle of a visit, the book was dropped and the pass in memory was saved into the new one, with no record of its suspects. Only the fault simulation found that, as `agree` over a split that the query before had named.

**Every split of a stretch answered for all its damage.** A spoiled title that the next event erased was given as the cause of an orphaned comment, in one of a week's 706 pages. A split now explains only the keys that later events carried it to.

**A check after a gap was linked like a restore**, to another replica with the same running hash, and then showed that one's drift as its own.

**A restore from a run that no node knew** was held against another replica's log, and called a drift. With a provenance it is now a blind root. To refuse outright would have refused a healthy room for good, if the run never came.

## The long tail

I expected the count to fall to nothing once the definition was in one place. It fell from 1 in 120 to 1 in 7,000, and then each room had a cause of its own. The definition of two whole lineages held. What failed was around it.

**Shrinking made it tractable.** A failing room had up to thousands of records. The campaign now drops acts, events and replicas while the same class of failure remains, and writes what is left, mostly 3 to 15 records, as a specimen. One could then be read in a minute, and all 200 run in a second, so each fix was tried on every earlier failure.

| Run, each on fresh seeds | Failures | Rooms | |
| --- | --- | --- | --- |
| Before shrinking | 41 | 302,522 | |
| Five runs of the scenarios that fail most | 20, 4, 29, 12, 8 | 54,000-113,000 each | The 29 were mostly a new fault in ranking |
| All scenarios | 9 | 291,068 | |
| | 8 | 297,287 | |
| | 3 | 297,279 | |
| | 4 | 296,775 | None was wrong by real states |
| 14 scenarios | 16 | Not counted; under 600,000 | |
| All | 14 | About 303,000 | 12 from the previous fix of `behind` |
| 13 scenarios | 6 | Not counted; under 750,000 | |
| All | 2 | 303,126 | |
| | 8 | 303,106 | 4 from the previous fix of `content`; 1 the judge's |
| | 2 | About 303,000 | 1 the judge's |
| | 0 | 306,224 | A slow machine's share was left out |
| | 1 | 308,616 | The judge's |
| | 2 | 298,969 | |
| 4 scenarios | 2 | 14,000 | 1 the judge's |
| All, stopped at the first failures | 4 | About 100,000 | |
| All | 1 | 304,239 | A wrong `healed`, from every way of asking |
| 6 scenarios | 0 | 26,993 | |
| 2 scenarios | 1 | 10,048 | An innocent replica. Reading the judge had just found one more room, too. No long run followed these two fixes. |

Every one of these rooms passes now. That doesn't show that none is left. The runs after the last one with 8 had 14 failures in 1.7 million rooms, counting one that a separate run of 1,550 met. In 4 of them two ways of asking differed, though in none of the five long runs. In 3 the judge was at fault. **I expect 5 to 10 rooms in a million of this generator still to fail.** Its rooms are far worse than a fleet's: most of the late ones needed two or three faults at once, and a loss of records too.

| The kind of cause | An example | The cure |
| --- | --- | --- |
| The pass forgets what the oracle remembers | After a lost event, the oracle knew one side's value of a key and saw a drift there. The pass had dropped the key. | The judge forgets in the same place, so both work from the same facts. Three narrower fixes had come first. |
| An answer rested on how far a lane had been read past the range | A later check listed a key, or a later event tied two | What follows the range is split by key, and tells nothing of a blind start |
| A hash showed drifts that no record names | Two checks, three drifts, and one event that finds one of them | Sums of the drifts that are found later, and an allowance with twins where no sum can decide |
| Thinning hid a match | A hole that turned out to be a skip, or a blind lane that had yet to join | It waits for both |
| Healing among three or more lineages | One lineage put a key to a hidden drift, and another overwrote it | Each sighting heals by itself |
| A guess came true too late | A source's log appeared after its restore was linked; a lane was retired before its holes showed it more | The guess is looked at again |

**Wrong guesses.**

- That a fix of one specimen would do no harm if all the others still passed. Five times it broke a common case that no specimen had, and only the next long run showed that. One such was found only by the tiny rooms, at 1 in 10,000, after the campaign had passed. So a change to the judge needs both.
- That the oracle was the side to trust. In about half the disagreements it was the one that knew too much.
- That the rate would fall with each round. It stayed near 1 in 100,000 for five of them.

The price is size. The pass, the judge and the checker have 6,300 lines, against an aim of 5,000, and much of the excess is these cases.

## Rules of the design and the contract that changed

- Ranking, the exam, the 256 keys and blind stretches, as above.
- A split has healed once all replicas in use are alike, even if all are now wrong.
- With `--since`, `lasting` may be an older split: two replicas that still differ never pass for healed.
- In use goes by the members lines of the logs that have gone furthest. One that left long ago still lists its peers of then.
- There is a fourth thing that no log decides: a drift that nothing has shown can hide a key from a cascade, and then the cascade looks misapplied.
- A healthy room with cascades can have unequal matches, since an event may depend on a key that it doesn't list. Such a difference is no split if it goes away.
- The contract takes a replica out of use when a restore continues its last record. A resync from an idle peer does that too, so without members lines that peer isn't listed as behind.
- `disjoint` goes by a replica's lineage in use. One that it abandoned doesn't refuse a room, nor save it.
- Replicas with automatic positions that start unequal at a cut with events, with no `from`, are refused as `earlier` and not called a `drift`. A run that reached no node leaves the same records.
- There are thirteen things that no log can decide, not three. [Limits](../docs/limits.md) has those that remain.
