# Skips, ranges and ranking

After the verdict's core was rewritten, about 2 seeded rooms in 1,000 still failed the judge of real states. This entry has those in which no record was lost. `TestPinnedSeeds` holds the seeds.

Most were reported as "not the earliest", and I expected to rewrite the ranking. A dump of the findings showed otherwise: the earlier split had never been found. The campaign showed one fault in the ranking, a tie. A harder scenario showed another.

## Where a skipped event goes

Whether a skip changes the state depends on the state that it is tried on: a skipped `set` matters before a later one, and not after. The rule is "before its first descendant". But a record may descend from it only through other events that the replica lacked then.

| Rule | Result |
| --- | --- |
| Follow parents through skipped events (as it was) | Misses descent through events that come late: 4 known seeds of `healthy_in_any_order_at_all`. In a growing room the linking event may be in no log yet, so the place varied with the sweep: 2 seeds of `a_run_of_skipped_events`. |
| Place it at the first record that names it | Local and simple. Not built: the judge would have had to give up the first descendant, only to fit the code. |
| For each skip, scan a donor's log for its descendants | Not built: a run of skips costs its square. |
| Walk once through the lane's mentions in order, over the others' waiting steps and its own later records | Kept. Each event is visited once, and only in a round that decides a skip. |

A sweep that places a skip while an earlier hole is in no log notes that guess, and goes back if the event turns up.

`bisect --local --exhaustive` on two logs of counters, in seconds, on a busy 32-core machine:

| Room | 100,000 events | 400,000 |
| --- | --- | --- |
| Every 500th event skipped | 0.44 | 2.1 |
| And every tenth late, and every 1,000th in no log | 0.44 | 2.0 |
| A quarter of the room skipped in one run | 2.6 | 7.6 |

## Ranking where no log is in order

The ranking takes what a lineage had applied before an event for that event's ancestors. That holds only for a cut with no holes. The campaign spoils one replica at a time, so another always had one. With every replica skipping or jumbling, 60 of 300 rooms failed, nearly all by naming a later split.

Now the holes are filled from the other lineages' records, a donor's whole cut at a time. If that reaches the event itself, it was late everywhere: go back to the last cut that doesn't, and add its ancestors one by one. The same 300 rooms then had 3 failures, none of ranking. Loading the whole graph would be simpler, but would read all of a large room for one skip on each side.

## The other causes

| Seen as | Cause | Rule now |
| --- | --- | --- |
| `earlier`, if half swept | A log "began late" because no log yet held its first event's parent. Links were worked out again only for records of small cuts, but any cut may apply that parent. | The link names one such event, and opens again when a log gains it. |
| An `order` split lost | Thinning hid a match of two lanes, of which one was past the cut. | Look for matches along the whole strand. |
| `reducer`, if swept | A skip landed inside a thinned stretch and broke the chain that ties it. | Nothing waits for a skip in the pass, as in the judge. |
| A skip with no effect named | It was tried on the last step that thinning had kept. | Read the value from the log. |
| A false `disputed` | Two builds would have differed on one side's inputs, though that write lost anyway. | They must differ from both sides' inputs. |
| `reducer`, with two builds and `--until` | The constructed end ran a build on inputs that it never had. | Such an end decides nothing. |
| A last duplicate missed | The other lanes retired just before it was read. | An ended lane waits until each other applies an event that it hasn't heard of. |
| `agree` for a page | One state lay on the other's lineage, so one lane read both and they shared the drift between them. | A copy of the lane stays at that state. Cutting the life in two would have changed the marks. |
| `agree` with `--until` | A named replica's snapshot came from past the bound, and from a replica that wasn't named. | Its source's lineage is compared as far as the bound. |
| A false `misapplied` cascade | A drift had taken the key out of its reach, and was no finding because both sides had it. | It is set aside, and takes the blame. |
| Not the earliest | A skip and a drift had the same event. | The drift ranks first. |
| Positions vary | Ties between findings, between one finding's sightings, and between an order's two events. | By both records, and by id. |
| A false `skipped`, with `--since` past a gap | The lineage before the gap ended with a hole, which the replica filled later. | Such a hole is no finding while the range goes on past the gap. |
| `between` too narrow | One check showed many keys, and the latest last use was given. | The earliest. |

## Changes to the judge of real states

| It demanded | Why it can't |
| --- | --- |
| That a skip hasn't healed, though the key was equal at a match that a later skip may or may not be in | A dropped event leaves no record, so rooms that drop it at either place have the same logs. Only this demand uses the second placing. Using it for every match broke the order of a key's cells. |
| A skip that matters only after a drift which nothing had yet shown | With the drift just after the descendant, the records are the same and the skip has no effect. |
| No `earlier`, where a parent had yet to come at `--until` | The contract calls that skipped "as of the end of the range", and the judge already allowed it as a culprit. |
| No `earlier`, after an `order` split on a board | It accepted that same split as the culprit without `--since`. |
| That a replica which had a parent late at `--until` isn't named, if another really skipped it | The contract, as above. |
| That a replica isn't outvoted on own hashes by two of which one is the other's copy | With no `from`, the records are those of a room in which it drifted itself. |
| That a `reducer` refusal's lead isn't `disputed` | The contract says that it is. |

## Counts

Failures with nothing lost, on fresh seeds, in the order of the runs and with fixes between them.

| Run | Rooms | Failed |
| --- | --- | --- |
| Every scenario | 6,200 | 4 |
| Every scenario | 9,299 | 1 |
| Every scenario | 12,399 | 3 |
| Every scenario | 24,799 | 6 |
| Every scenario | 9,298 | 0 |
| Tiny rooms | 968,077 | 5 |

## Still wrong

- One check that gives only a hash can hide several drifts. Keys are put to it only singly or all together, so a copy may be blamed for its source's drift (`a_bug_that_comes_back_after_restores` 50237), or a keyless drift may seem to last (`one_bug_many_times` 50129).
- Two replicas that each skip another event on one key leave those events in no order, so `healed` or `witnessed` can vary with the pace: 2 of 2,500 rooms in which every replica skips or jumbles.
- In 6 more of those, only a log that wasn't compared shows an event to be an ancestor. A sweep of the whole room knows it, and an unswept query of some replicas doesn't.
