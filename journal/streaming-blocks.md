# Streaming blocks to the sweeper

## The problem

On `bench day` at half scale, 98968dba's sweeper filled eight cores at 12.5 µs a record, and lagged 50 s. It visited every room that changed, at least every 15 s, and nearly all of those were healthy. Its profile is flat, as [before](sweeper-cost.md), so there was no cheap first step. The goals are 0.7 µs, 5% of the nodes' work, and every split listed within 30 s.

## The design

A node lists the blocks that it has just filed or imported, in memory and without their content. The sweeper reads each partition's from one home, and gives them to `debug/calm`, which can only say "calm". Visits stay the one way to list anything.

**The rule.** In a calm room a key's value depends only on the set of events that have been applied to it. So one table of (key, set of events) serves all of a room's logs, and a restore is checked by working out its state from that table. Where an event's records differ, the reducer must reproduce each. `debug/collate` compares a fixed set of lanes, and a restore ends its room, so it would have raised an alarm at each load and move.

**Nothing is kept for each key,** but the values that short records rest on. A drift shows at the key's next event, where the logs' first records of it disagree. So a room keeps only what some log lacks, and its newest block's events for the sake of snapshots: about 15 KB on the day. Its tables are built anew for each block, in pooled memory.

**Only the streamed copy gets short drafts.** The home that is read makes a block within 10 s. The other two keep their minute.

**The feed stays the backstop.** A change that gets no block within 14 s gets a glance at the room's head, and a visit if that shows anything new. It counts as lag until then. That covers closes, expiry, a home that lacks records, and a stream that has lost its place. The wait goes by the stream's own progress.

**A log that is only behind hides nothing.** If on every key the others have been where it is, the pass has nothing to judge. Such a log is waited for a minute longer, which outlasts most silences of a recorder. Meanwhile the head is read every 14 s, since it may be only the streamed node that lacks its records. Its listing as behind still counts from the block.

**Starting midway.** The logs stand at different cuts, and the keys of the events between them are unknown. The room is seeded from its last checkpoints, and visited as before until every log has all that any had applied when the last one caught up. One more visit that finds it clear then covers every match that the stream couldn't compare.

**A visit gets a brief.** For a room in doubt it lists at once, so one visit settles it. For a calm room's marks it is told how far the stream has come, and repeats none of those replays.

**Few rooms are still visited.** A visit to one of a few hundred rooms lists a split within a second or two, for little. So the stream begins at 1,000 changing rooms. A cluster below level 3 has no stream, and a split room is followed by visits. For those three, `Follow` and the visits' pacing stay.

## Results

`splitpoint bench day --scale 0.8 --duration 40s --registry=false --patience 20s` on 32 cores of an AMD EPYC, of which the sweeper has six. It is one program, from shortly before 4365e111, with the stream and with `DefaultStreamFrom` out of reach, three times each in turn. No answer was wrong.

| | Visits | Stream | Goal |
| --- | --- | --- | --- |
| Splits listed, of about 1,100 | 196, 174, 220 | All but one, all but one, all | All |
| A split is listed, p99, s | About 60, which was the end of the wait | 22.8, 22.1, 20.8 | 30 |
| The sweeper, µs a record | At least 3.5, 3.3, 3.2, with most work undone | At least 5.6, 5.6, 5.4 | 0.7 |
| Less its reducer's processes | | 4.1, 4.0, 4.0 | |
| The nodes' work for it, % | 16.7, 16.4, 16.5 | 11.9, 12.2, 12.7 | 5 |
| The nodes in all, µs a record | 8.3, 8.0, 8.0 | 7.7, 7.8, 7.7 | |
| The index, % of the blocks | 15.4, 14.4, 14.7 | 11.5, 11.5, 11.8 | 10 |
| Its longest lag, s | 61, 68, 60 | 67, 68, 67 | |
| A page, p99, s | 4.1, 2.3, 3.0 | 2.7, 3.4, 2.9 | 0.15 |

**It lists in time, but doesn't keep up.** Its cores were 85 to 98% busy, and the visits that no alarm asks for waited: only about 175 were even asked for marks. The lag dates from the opening of the logs. Some 9,000 rooms were then sent to visits, probably by a glance that came just before their first block. A glance now waits for that. The two splits that weren't listed weren't traced.

Of its own process, comparing took 30%, the collector 17%, visits 13% and the goroutines that they start more, and sending replays 7%. One record in nine was replayed. In comparing, spelling short records out and checking their chains is over half. Comparing alone is past the goal, and so are the replays.

The watches of 48,000 rooms had filled the 2 GB past which the collector runs at each quarter of growth, so that is now 4 GB. Neither change was measured at this scale.

With JSON there is only a small run, `--scale 0.05 --rate 400000` on four shared cores. It took 24 µs a record against a goal of 4, and listed all 108 splits, with a p99 of 13.5 s. Its rooms are a third as busy as the day's, so more of that is the cost of rooms.

### What each change gained

These are single runs of `bench day --scale 0.05` on four shared cores, where times move by half. Trust the counts.

| Change | Before | After |
| --- | --- | --- |
| Blocks in 10 s and not 15, and a lane for alarmed rooms: a split is listed, p99 | 55 s, with one that never was | 14 to 25 s |
| A log that is only behind: rooms visited for a wait. The second run had half the share of sick servers. | 998 | 231 |
| Keeping an excused log's events: alarms when it came back | 136 | 0 |
| A glance at the head, and a second wait after a pause: visits for a change with no block | 427 to 2,156 | 5 |
| Watches outlast a lull: visits when 3,000 rooms fell idle | 5,700 | About 150 |
| Replays in one batch for all of a page's rooms, with no coroutines: their share of the sweeper's own process | Over 8% | 3 to 4% |

A brief, fewer listings of a split room and batches of a culprit's trial weren't measured by themselves.

## What failed, and wrong guesses

| Guess | What happened |
| --- | --- |
| Visits to healthy rooms are most of the day's cost. | The first attempt took only a fifth off, and listed splits 10 s later. Replays and the rooms of the storm and of sick servers are most of it. |
| The split that one run left unlisted was a wrong "calm". | That run kept no logs, but two later ones left one too. Both were drifts in rooms with no provenance, which `bisect` refuses as `earlier`. In the one that was traced the stream raised its alarm, `--exhaustive` refused too, and the room was listed as differing with no split to name. The benchmark counts that as absent. |
| The day's reducer is a command, and a Go product would have it built in. | It is a Go product. A sweeper runs a Go reducer in copies of its own program, so that one room can't end the work on all. `bench day` gives its cost with and without them. |
| A replay costs what its reducer does. | In a batch it takes 6 µs, of which 4 are the product's JSON. Waking the process takes about 130, and visits and proofs made most of those calls. One thread in it saved a fifth, but would hide a reducer that depends on a race. |
| A visit that lists nothing clears a room. | Four of 4,020 generated rooms hid a drift from before their seed, whose step still waited for a match. A visit now says whether it is clear, and a seeded room's logs must have one hash at one cut. |
| A replica that only lags can be left to the stream. | Not if its log had closed before the seed, since the stream has no cut for it. The generated rooms showed that. |
| A room whose first blocks are whole has recorders that don't shorten, and needs no values kept. | A node writes a busy room's blocks whole, and those of its lulls short. That probably explains the 285 rooms of each large run whose short records couldn't be spelled out. Every room now keeps its values. |
| Marks are due after 50 ms in the reducer. | On busy cores that was mostly waiting, and gave 650 visits in 50 s where a count gives about 50. |
| A stream that stands still for 5 s has failed. | On busy cores it was only slow, and the visits that this began made it slower. |
| After a node's restart its rooms need a look, for lost marks. | That was 2,500 first visits of calm rooms. Lost marks cost only time. |
| The stream could carry drafts. | Not built: encoding each record twice would cost a node about a tenth of its work. |

## How it was checked

- `TestTheStreamIsNeverCalmWhereAVisitListsSomething` streams the campaign's rooms from their start or from a seed. It demands that a visit lists nothing where the stream ends calm, no split where it puts a visit off, and the same splits with a brief as without. It passed with `-rooms 60 -first 2000`, which is 8,040 rooms, and after the last changes with `-rooms 30 -first 3000`.
- Eleven of the comparison's rules were broken on purpose, one at a time. That test, at its usual size, caught six. `TestEachRuleRaisesItsAlarm` and its neighbours were written for the other five, and catch them.
- `TestStreamSchedules` runs the fault schedules with a sweeper that always streams, and demands every split that a new one finds.

## What is left

[A later entry](a-stream-that-keeps-up.md) has what became of these.

- **Every record of a long-lived room is still passed over twice:** by the stream, and by the visit that stores its marks after 16,384 records. That visit takes about 1.2 µs a record in the sweeper, and a node must spell the records out for it. A day of 40 s shows only a part of that, since only its busiest rooms get so far.
- **Calm ranges aren't stored.** The pass could land anywhere in one from checkpoints, as it does after collating. But the same visit winds the clocks and extends the indexes, which read every record, so those must come from the stream first. Until then an upgrade of the marks redoes every room, and a new sweeper goes through each room's records since its last marks.
- A run that follows an unclosed one raises an alarm, and so does a load from a snapshot older than the last block. A killed server causes one or the other in each of its rooms, and those visits are the largest part of what the sweeper still does.
- A room that wakes after half an hour costs a seed and a visit or two. The day has none.
- A split room is still visited at each change, at most every 15 s when it is quiet. Only its listings get rarer, up to 40 s apart while it merely grows.
- A log that the streamed node has never heard of, or one that a visit has excused, is compared only once repair has brought its records there.
- A replica whose recorder was silent when a visit found its room clear is no longer waited for. If it comes back and logs nothing, it is listed as behind only at the room's next visit.
- Marks still [outlive their records](bugs/marks-outlive-their-records.md). A small calm room has none.
