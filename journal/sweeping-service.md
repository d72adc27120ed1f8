# Sharing and pacing the sweep

The sweep must list a split within 30 s in any of 60,000 rooms, keep a busy room's unswept tail short, and cost little. This entry is about the service around one room's examination.
All figures are from a shared 32-core VM at a load average of 35 to 75, which inflates CPU times. Trust the ratios.

## Who sweeps what

Sweepers are not in the cluster map: they come and go with every deploy of the reducer, and a map change needs an admin. Leases would need a leader.
Doing a room twice is harmless, so nothing needs agreeing. Each sweeper checks in with every node, and takes its rendezvous share among those that most nodes hear from.

Every sweeper reads every node's whole feed of changed rooms. Filtering on the node would scale further, but a sweeper that takes over then knows at once which rooms were active.
With tens of sweepers and 600,000 rooms this is the first thing to change.

`splits` must not visit 60,000 rooms. A durable index of splits would need its own repair. Instead the nodes keep the sweepers' findings in memory, and the marks remain the only durable copy.
The price is that after a restart of everything the list fills over some seconds, and says so.

| Three nodes and two sweepers on six cores | |
| --- | --- |
| 100 splits recorded just after 60,000 healthy rooms, until all are listed | 22 s |
| 100 more, and one sweeper killed at that moment | 9 s |
| 60,000 rooms split at once, one sweeper | 52 s |
| `splits` with 100 to list, and with 60,200 | 15 ms, 0.7 s |

## Pacing: two wrong first versions

"Visit a room one pace after its last visit" kept rooms that woke together in step for ever, so the nodes would have had every visit in one burst each 20 s. Each room now has a fixed offset, from its name.

Rooms with a backlog share two workers. In the test on a fake clock, a busy room that started a few seconds behind joined that queue behind 50 huge ones, and fell further behind for good. A room now gets four visits in a row before it is moved there.

## Cost

`bench load --rooms 6000 --rate 100000 --senders 40 --small`, a tenth of the target load with the same traffic in each room:

| | Sweeper's cores | Visits a second | Each node's cores |
| --- | --- | --- | --- |
| First run | 4.8 | 1,220 | 1.4 |
| After the fixes below | 1.7 | 470 | 1.2 |

- The pace counted an event once for each pair of replicas, so rooms looked six times as busy as they were.
- A read of a room's newest records returned all that the node still had in memory for it, and each replica was a read of its own. Decoding was a fifth of the profile, and hashing to the wanted position another 5%.
- Each visit allocated a 512 KB replay memo that it then replaced, and the collector ran all the time on a small heap.
- 8% of visits failed on a false broken chain, a bug in trimming a live log's newest span. Running the sweeper under load was the first thing to read logs while they grew.

What remained had no peak, but much of it was the scheduler. So I ran four builds side by side on one cluster, each with a quarter of 9,000 rooms, at 460 pairs of records a visit:

| | CPU a visit |
| --- | --- |
| Turns at any instant | 4.4 ms |
| **Turns on a 100 ms beat** | **2.5 ms** |
| ... and a visit's pairs examined in turn, on one goroutine | 2.3 ms |
| ... and `GOMAXPROCS=2` | 1.7 ms |

Waking idle cores cost more than the work. The beat is kept. The third row wasn't worth a second code path, and the fourth would slow a backlog, but it says that several small sweepers are cheaper than one on a large machine.

That still missed the aim of a third of the nodes' CPU. In a room of four events a second a visit covers 80 events, and its fixed cost was large: seven calls to nodes, their CBOR, and the marks of six pairs. [What sweeping costs](sweeper-cost.md) goes on from here.

## Short tails, and the 30 seconds

With its cores full the sweeper fell seconds behind on the big room, and a query replayed up to 8,000 events. On separate machines it also missed its 30 s twice: 30.4 s when one of two sweepers was killed, and by 16 s after a power loss had ended.

**Priority.** My first version had the quiet lane's 96 workers help the busy lane. But visits under way share the cores equally, so more workers only make each slower. Now quiet rooms aren't started while busy ones wait, for three seconds at most, and the busy room with the most unswept events goes first. The pace goes down to 100 ms, where it had stopped at 500.

**A wrong guess of ours.** Two visits in a row that examined equally many events were taken for an idle room's ragged tail, which halved the room's rate. Full visits advance by whole windows, so a busy room can look just so. A visit now says how many events it held back.

| A live room of 1M events beside 170,000 records a second, all on three cores; one run of 100 queries | Replays for a split, p50 / worst | Lag at the end |
| --- | --- | --- |
| Before | 515 / 1,408 | 2.3 s |
| After, with [the cheaper skim](sweeper-cost.md#busy-rooms) | 368 / 874 | 0.4 s |

**Slack.** A quiet room's turn came each 20 s, and noticing a dead sweeper takes up to 6. It is now 15 s, for a third more visits. A failing room backed off to a minute, and no feed says that its nodes are back; it is now tried each 3 s, and keeps its unsaved work meanwhile.

**A restarted node lists all its rooms.** That is news only if a record could be on no other node whose feed was unbroken. Otherwise the listing can only show lost marks, and its rooms are checked at 250 a second where it had been 4,000.

**A split that was never listed.** Findings are saved before the earliest is worked out. If that second step failed and the split had healed, no later visit had a reason to try again. The book now says that it awaits a listing.

## Slow nodes, takeovers and large machines

On separate machines the lag still reached 35 to 40 s around a failure, with most of the sweeper's cores idle.

**It was waiting, not working.** With 96 workers and one call under way to each node, 60,000 rooms got their turns only while a call took under about 6 ms. There are now 512, and a full call leaves without waiting for the last.

**A takeover repeated minutes of every room.** A quiet room saves once in 512 events, so the heir read all of that again, for 30,000 rooms at once. Saving on each visit would have tripled the calls. Instead a sweeper leaves a few hundred bytes for each room in two nodes' memory, with the check-in that it makes anyway. Losing them costs only time. (These handovers [have since gone](alerts.md#handovers-went).)

**More workers, longer tails.** The busy lane had two workers for each of `GOMAXPROCS`. The test of full cores passed on every small machine, and failed 12 runs of 12 at 32: the busiest room can overtake those that wait, but not those under way. A real sweeper on a large, shared machine would do the same. With 16 workers at any size, the longest tail in 100 runs was 6,000 events, against a limit of 10,000 and 11,000 to 13,000 before.

**A gate that saved nothing.** Nodes held a sweeper's reads back as they do repair, down to a sixteenth while packs were slow. After an outage, splits were then listed up to 50 s late. The nodes' profiles showed that those reads take 6.7% of a node when nothing holds them back. A room that gave up on them was read through quorums instead, which no gate covered and which cost more. They now give way only when a pack takes two seconds, and a room waits for a node as long as that answers anyone.

**A book that was only out of reach.** With the gate open, splits were still listed up to 38 s late after all three nodes had been paused for 12 s. The sweeper stayed at five cores, and its lag grew without end. The profile showed full visits of 600,000 events each, far more than the outage had left. A read of a mark that timed out counted as no mark, "since marks can be recomputed". The head's read is more patient, so a room that was opened during the pause got its head and no book. It was swept from the start, and the new book replaced the old one. That happened to the room of 400 million events too, whose queries would then have been full scans. Such a read now fails, and only a query goes on without the marks.

| Longest wait for a listing, in seconds from the acknowledgement | `ba85ba8` | `7f680ec` |
| --- | --- | --- |
| Calm | 14.7 | |
| A node killed; paused | 18.1; 18.3 | |
| After a 12 s pause of all three | 38.5 | 17.4 |
| Saved just before that pause, which counts | 31.6 | 28.3 |
| One of two sweepers killed | | 18.5 |
| All three killed, and one refilling an empty disk | | 15.7 |

These are single runs of `tools/faultcheck` on virtual machines of eight cores, at a million records a second in 60,000 rooms. In the second, the judge also counted 13 refusals against the phase before all nodes were killed. My script marked that outage 0.3 s late. The two that I looked at ended in that gap, and I didn't keep the log.
