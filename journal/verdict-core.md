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

## What still fails

I expected the count to fall to nothing once the definition was in one place. It fell from 1 in 120 to 1 in 7,000, and then each room had a cause of its own. The definition of two whole lineages has held. What fails is around it: healing among three or more lineages, one hash-only check that hides several drifts, constructed ends, and restores with no `from`. Some of these are probably undecidable, and want a twin room and an allowance rather than a fix. None has been shown to be.

| Failure | Rooms | Scenarios and seeds |
| --- | --- | --- |
| A needless refusal, or a wrong count under `behind` | 2 | `healthy_in_any_order_at_all` 1003334; `two_builds` 1004094 |
| A wrong `healed` | 5 | `a_bug_that_comes_back_after_restores` 1002581, 1003734, 1004106; `a_fault_with_own_hashes` 1001465; `a_shared_fault_and_another_on_its_key` 1003003 |
| A wrong replica, or no such split | 8 | `a_bug_that_comes_back_after_restores` 1002256, 1003574; `a_fault_among_lives_in_a_small_room` 1002266; `a_snapshot_that_is_spoiled_on_the_way` 1002064; `gaps_among_lives` 1004488; `merge_bug_here_and_there` 1002742; `one_key_drifts_on_most_replicas` 1002590; `three_faults_on_one_key` 1000755 |
| Not the earliest | 3 | `a_fleet_that_deploys` 1000118, 1000298; `many_faults` 1000219 |
| Two ways of asking differ, and the judge accepts both | 20 | `a_cascade_that_stops_short` 1000804, 1001122; `a_fault_among_lives` 1002417; `a_fault_among_lives_in_a_small_room` 1003013; `a_fault_with_own_hashes` 1001773, 1003667; `a_fleet_that_deploys` 1001256; `a_merge_bug_among_lives` 1000046, 1000657, 1001738; `content_names_another_key` 1000443, 1001790; `gaps_among_lives` 1002844, 1003234; `merge_bug_here_and_there` 1001077, 1001896; `state_that_only_own_hashes_cover` 1000423, 1003327; `three_faults_on_one_key` 1000426; `two_builds` 1002011 |
| `agree` over a fault | 3 | `a_fleet_that_deploys` 1004047; `a_snapshot_that_is_spoiled_on_the_way` 1002853; `two_builds` 1001181 |

Among tiny rooms, the families `restore` (10,661,760) and `three_replicas` (10,369,536) passed whole. Samples of `four_events` (6.2 million), `move` and `one_origin` (2.3 million each) passed. Samples of the restores with three replicas or four events had 25 failures in 3.4 million, those that I read being with no `from`, and `cascade_restore` had 5 false `misapplied` in 2.4 million. All ran before the last few fixes.

## Rules of the design and the contract that changed

- Ranking, the exam, the 256 keys and blind stretches, as above.
- A split has healed once all replicas in use are alike, even if all are now wrong.
- With `--since`, `lasting` may be an older split: two replicas that still differ never pass for healed.
- In use goes by the members lines of the logs that have gone furthest. One that left long ago still lists its peers of then.
- There is a fourth thing that no log decides: a drift that nothing has shown can hide a key from a cascade, and then the cascade looks misapplied.
- A healthy room with cascades can have unequal matches, since an event may depend on a key that it doesn't list. Such a difference is no split if it goes away.
- The contract takes a replica out of use when a restore continues its last record. A resync from an idle peer does that too, so without members lines that peer isn't listed as behind.
