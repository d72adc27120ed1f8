# Finding and mending the rooms that a build has damaged

## The problem

After a buggy rollout, an adopter's ten rooms were all wrong on every replica. Five were listed, since replicas that are wrong alike are no split, and none could be mended, since the runbook said to copy a sound one.

## `compare`

**Which records are the same?** The plan was a block's outline, whose flags say so without decoding. That ties the command to one version of blocks, and misses a joiner, whose records lie at other positions. So it reads through `timeline.Skim`, and keeps 64-bit fingerprints of reproduced records in one table of 16 MB with no locks. A collision of slots costs a replay. The outline wasn't built, so what it would save is an estimate: at most half of the decoding, or a fifth of the time.

| On four shared cores | Events | Replays | Time | CPU | Memory |
| --- | --- | --- | --- | --- | --- |
| One room of four replicas, `kv`, three runs | 4,000,000 | 5,170,000 | 4.2 to 4.7 s | 15.7 to 17.7 s | 460 MB |
| 5,000 rooms in a folder, one run | 2,000,000 | 2,016,000 | 10.9 s | 32 s | 590 MB |
| 2,000 rooms on three nodes that share those cores, a Python command, one run | 240,000 | 480,000 | 8.3 s | 13 s | |

In the first row 42% is decoding, 34% replays, 10% the table's cache misses and 8% fingerprints. A third of the second was opening the folder's files.

The target was two million events a second on 16 cores. Three changes followed. A folder opens its file once a call, checks a room outside its lock and keeps many rooms' views: on four busy cores that alone took the second row from 19 s to 8. A log's last window is read past the cache too, so a small room's blocks are decoded once. And each room has a table of its own size. Those two were expected to gain a third, and gained next to nothing:

| Million events a second, on 16 quiet cores, three runs | Before | After |
| --- | --- | --- |
| One room in a folder | 2.17 to 2.44 | 2.13 to 2.44 |
| 5,000 rooms in a folder | 0.26 to 0.27 | 0.64 to 0.66 |
| 20,000 rooms on three nodes | 1.39 to 1.47 | 1.44 to 1.49 |

**Small rooms still miss the target.** On the cluster an event takes 8.6 µs of the command's CPU, for three records and 1.5 replays, since crossed events have several records. In the folder a block holds about four events, and a third of the time is reading the catalog on one core.

**Which event is first?** Each log's first difference isn't enough: a later one there may be the ancestor of another log's first. Keeping all differences takes unbounded memory. But an origin's events descend from each other, so one for each origin is enough, and its later events need no replay. That also makes a wrong reducer cheap.

**What isn't reproduced?** A mended build often touches a key that the bug forgot. A write to a key that the record doesn't list therefore differs, and a read of one is `undecided`. A proved difference outweighs a gap, since the room needs mending either way. A log that never closed is refused, though `cat` only notes it: its end may hold the damage.

## `rebuild`

It needs every key at its start. It reads those back as `state` does, or else takes each from the first later record that gives it.

An event that leaves its record's path is given all keys, unless the reducer says that it needs none. Taking that answer as it is would be wrong for a reducer that writes whatever it is given, as the one in the docs does. So it may change another key only if it was seen to reach for one, and is refused otherwise.

**A trial with a shop under Redux Toolkit** had 30 rooms on four servers, a build with a new field and a bug, and a node and a server killed. `compare` found the eight damaged rooms, three of them wrong on all replicas alike. But `rebuild` [refused a new key](bugs/rebuild-refuses-a-new-key.md), and took about a minute for 2,000 events of a busy room: each went through the whole state up to eight times, for the orders of fields. Now a replay on all keys that confirms one on few isn't tried in other orders again, a record of all keys is widened before its first replay, and the Node command parses a state once. With those together, 3,387 events of a state that grows to 50 kB took 25 s. The runs were on busy cores and of different rooms, so the gain is rough, and wasn't measured for each change. In a second trial all eight rooms were rebuilt, 3,600 events in 15 s, and matched an independent model. **Both commands are still slow under Immer,** about 1,000 records a second for `compare`, since each event that copies a collection is sent the whole state. A command that kept the state, and was sent only changes, would end that.

Three wrong guesses:

- That a restore with no source is a sound start. One that follows a gap may carry the gap's damage. It is now refused if any log's unknown place could hold its cut.
- That the log's last cut is the state's. [A snapshot may claim a skipped event](bugs/rebuild-claims-a-skipped-event.md).
- That loading the result is silent. It is a drift, rightly, and paged in the first test. The runbook has it [expected](expected-splits.md) first.

## A trial from the rewritten manual

A model tester that had written none of this, and read only the manual and `--help`, built a warehouse under Redux Toolkit at 6e8928dc: three server processes, 40 rooms, three nodes, two sweepers and a webhook. Build v2 added a field on purpose, and lost a unit on large returns. Build v3 was its fix. Each was rolled out a server at a time, from snapshots. **It passed,** against a model of the rooms that the driver kept:

| Step | Result |
| --- | --- |
| Paged only for the bug | The field split all 40 rooms, and paged for none. All 34 posts named a large return, and covered all 23 rooms that the bug had split. Seven were only [suspects](bugs/dispute-behind-a-dispute-is-only-suspected.md). |
| Every damaged room | `compare` gave exactly the model's 33, in 5 s. |
| Mending | All 33 were rebuilt in 6 s, four at a time, and then matched the model but for the new field, which wasn't compared with it. The loads paged nobody, and no split stayed unhealed. |
| `serve`, in Chromium | The causes, the expectations and a split's report read well. Suspects aren't listed, and a suspect's link opens the expected split. |

What went wrong:

- **A false culprit.** After the mending, `bisect` with v3's reducer alone refused 39 rooms as `reducer`. In the other it blamed one replica for an event that all three had applied alike, under v1. With v1's reducer as `--build-cmd` the answer was right. The manual had said to give only the fix.
- The manual said that the old build's reducer alone proves a suspect. It did during the rollout, but for only one of the seven afterwards, since the events nearby had the new field by then. The mended reducer, with the old one as `--build-cmd`, proved all seven.
- It didn't say that the fix's own rollout pages, or where `splits` shows a suspect.

The tester then recorded short rooms through `record`, with one wrong outcome planted in most, in five runs of 150 s at 4c139449 and 93fe697c. They had three or five nodes, and a PostgreSQL registry on, off or on half of the servers. Nodes were killed, paused or emptied 66 times, servers were killed or paused 20 times, and 604 rooms went on at a server that had just started.

| Checked | Result |
| --- | --- |
| 719,736 acknowledged records, read back with a node down | None was lost. |
| 5,385 answers | None was wrong. Of the 2,972 random pages under faults, 7% were refused with the registry on, 19% with half, and 37% with none. |
| 1,177 planted faults | All but four were listed. In those, the only replica to compare with had been killed before the event, and `bisect` refused. |
| 18 rooms from `sim`, with six kinds of fault, while nodes failed | All were named and listed. |

A wrong guess: the script's first version reported false agreements where only one replica had applied the faulty event. That is no split, which the manual now says, so the script gave such rooms a second replica.
