# Streaming blocks to the sweeper

This is the first attempt, which saved some CPU but listed splits later than visits do. It is in the product since its blocks come within 10 s, and alarmed rooms go first.

## The problem

On `bench day` at half scale, 98968dba's sweeper filled eight cores at 12.5 µs a record, and lagged 50 s. It visited every room that changed, at least every 15 s, and nearly all of those were healthy. Its profile is flat, as [before](sweeper-cost.md), so there was no cheap first step. The goal is 0.7 µs.

## The design

A node lists the blocks that it has just filed or imported, in memory and without their content. The sweeper reads each partition's from one home, and gives them to `debug/calm`, which can only say "calm". Visits are as they were, and the stream only takes them away.

**The rule.** In a calm room a key's value depends only on the set of events that have been applied to it. So one table of (key, set of events) serves all of a room's logs, and a restore is checked by working out its state from that table. Where an event's records differ, the reducer must reproduce each. `debug/collate` compares a fixed set of lanes, and a restore ends its room, so it would have raised an alarm at each load and move. Both read `block.Outline`.

**Nothing is kept for each key.** A drift shows at the key's next event, where the logs' first records of it disagree. So a room keeps only what some log lacks, and its newest block's events for the sake of snapshots. Its tables are built anew for each block, in pooled memory.

**The feed stays the backstop.** A change that gets no block within 19 s gets a visit, and counts as lag until then. That covers closes, expiry, a home that lacks records, and a stream that has lost its place. The wait goes by the stream's own progress.

**Starting midway.** The logs stand at different cuts, and the keys of the events between them are unknown. The room is seeded from its last checkpoints, and visited as before until every log has all that any had applied when the last one caught up. One more visit that finds it clear then covers every match that the stream couldn't compare.

**Few rooms are still visited.** A block takes up to 15 s, and a visit to one of a few hundred rooms lists a split within a second or two, for little. So the stream begins at 1,000 changing rooms, and `Follow` and the visits' pacing stay.

## Results

`splitpoint bench day --scale 0.3 --duration 36s`, at ac845f06 and with the patch, in turn on 32 cores. The hypervisor took 6 to 11 cores in the first two pairs, so the third says most. The patch's first run was cut off at 105 s, with no figures; the others took 92 to 104 s.

| | Visits | Stream | Goal |
| --- | --- | --- | --- |
| The sweeper with its reducer command, µs a record | 13.2+, 14.0, 14.5+ | 12.0+, 10.4 | 0.7 |
| Its cores in the calm quarter | 4.7, 5.3, 5.4 | 4.0, 2.8 | |
| The nodes' work for it, % | 15.5, 13.8, 13.7 | 6.4, 4.7 | 5 |
| The nodes in all, µs a record | 15.4, 14.6, 13.9 | 13.4, 12.4 | |
| A split is listed, p99, s | 34, 29, 24 | **40, 37** | 30 |
| Splits listed | All | All; **459 of 460** | All |
| A page, p99, ms | 1,362, 743, 361 | 873, **954** | 150 |
| `agree`, p99, ms | 844, 962, 727 | 469, 466 | 500 |

A plus marks a run in which the sweeper left work undone.

At scale 0.05 on four shared cores, in one run each, the sweeper went from 14.5 to 13.4 µs, and in the calm quarter from 0.55 to 0.37 cores. The 2,300 packed rooms had 44 visits in the whole day. The comparison took 0.8 µs a record there, without its replays, and 0.57 in `BenchmarkTake` with `kv`'s. The reducer's own processes took over 40% of the sweeper's CPU.

**So the first guess was wrong: visits to healthy rooms aren't most of the day's cost.** Replays in a command and the rooms of the storm and of sick servers are, and the stream spares neither.

## What failed, and wrong guesses

| Guess | What happened |
| --- | --- |
| A visit that lists nothing clears a room. | Four of 4,020 generated rooms hid a drift from before their seed, whose step still waited for a match. A visit now says how far it is clear (`visit.Clearance`), and a seeded room's logs must have one hash at one cut. |
| A replay is cheap. | The day's reducer is a command. One call at a time took over half of the comparison, so each block's replays now go as a batch. |
| Marks are due after 50 ms in the reducer. | On busy cores that was mostly waiting, and gave 650 visits in 50 s where a count gives about 50. |
| A stream that stands still for 5 s has failed. | On busy cores it was only slow, and the visits that this began made it slower. |
| After a node's restart its rooms need a look, for lost marks. | That was 2,500 first visits of calm rooms. Lost marks cost only time. |

## How it was checked

- `TestTheStreamIsNeverCalmWhereAVisitListsSomething` streams the campaign's rooms from their start or from a seed. With `-rooms 70 -first 1000`, the stream ended calm in 1,280 of 9,380, and no visit listed anything in those. Nobody has yet broken the comparison on purpose, to see that test fail.
- `TestStreamSchedules` runs the fault schedules with a sweeper that always streams, and demands every split that a new one finds.

## What is left

Before it can be used:

1. **Trace the unlisted split.** It may have been only late, or a wrong "calm". That run kept no logs. At debug level the sweeper says why it visits each room.
2. **List sooner.** A block takes up to 15 s before any visit begins, and a skip then needs its 10 s of grace. Probably that is the loss, but it wasn't traced. The stream could carry drafts, or a hole could be dated by its block.
3. **Time pages.** A faulty room has no marks until its alarm, so a page that comes first reads up to 16,384 records.

And then:

- **Every record of a long-lived room is still passed over twice,** and its replays made twice: by the stream, and by the visit that stores its marks after 16,384 records. A day of 40 s shows little of that, since only its busiest rooms get so far. Calm ranges aren't stored. They would let that visit, an upgrade and a query skip both.
- Rooms with a listed split, a gap or a silent recorder cost what they did, and are most of what the sweeper still does.
- A room that the stream didn't see begin costs two or three visits and a seed. After a restart that is every room.
- An event that only some logs have is visited 19 s after its block, so up to 34 s after it came.
- A replica whose recorder was silent when a visit found its room clear is no longer waited for. If it comes back and logs nothing, it is listed as behind only at the room's next visit.
- Marks still [outlive their records](bugs/marks-outlive-their-records.md). The patch only leaves a small calm room with none.
