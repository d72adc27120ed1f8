# The fleet's day

## The problem

In a real fleet rooms load and unload all day, and some server is always paused, cut off or gone. `bench week` kills one server a day and cuts none off, and `bench verdicts` asks about one room that never moves. Neither could show what a silent stranger costs a page. `splitpoint bench fleet` ([how to run it](../docs/benchmarks.md#the-fleet)) does.

## Choices

The options that weren't taken were weighed, not built, unless a figure is given.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How is the truth kept? | One fault in a room, on a field that no ordinary event overwrites. A flag on each snapshot then says who has the damage. The room is replaced after its incident. | Several faults need a second oracle for "earliest". `bench week` and the campaign have that. The price: no `lasting`, and the busiest rooms stay young. |
| Are servers processes? | No: recorders in one process, each with a network that can hold its bytes and its closes. | SIGSTOP would be a truer pause, but a room's replicas would need a real bus between 400 processes. |
| When does a sick server hold a room? | It flushes just before it falls sick, while the rooms go on. It holds every run that hadn't closed before that flush, until a later flush returns. | A margin of time hides refusals on a quick machine, and invents them on a slow one. |
| Does a room stand still for a question? | No. It may move or unload, but gets no fault. | An earlier trial on a fake clock froze it. 10 of the refusals below need a room that moves. |
| How is a closed room asked about? | `--until REPLICA:POS`, as the refusal suggests: 54 of 55 agreed. | `--until` the time of the close, which lies past the last record: 3 of 38 agreed. |
| How is an event made cheap? | An edit splices one field, and replicas with equal values share the result. | `reducer.Track` copies each value twice on each replica. Generator and recorders together still take 43 to 59 µs a record at 23,000 a second, so the peak needs some 60 cores of senders. |

## First figures

**The machine was busy:** 32 cores at a load average of 80 to 210, with `GOMAXPROCS=4`. These are single runs. The times say little, and the shares are somewhat too low. Seed 1 with the default flags: 1,500 rooms, 60 servers, 5,600 records a second and 420 faults. The runs of this tree also exported their misses. cfadaba ran the nodes, sweeper and queries, with the reducer as a command and this tree's recorders.

| In rooms that no sick server holds | cfadaba | aca4da66 | e21a4748 with 8abcecc3 | Goal |
| --- | --- | --- | --- | --- |
| Wrong answers, in any room | 0 of 1,658 | 0 of 1,658 | 0 of 1,660 | 0 |
| False posts and listed splits, in any room | 0 | 0 | 0 | 0 |
| Pages right: guide | 15.2% of 512 | 98.6% of 508 | 99.2% of 512 | 99.5% |
| Pages right: others | 9.1% of 110 | 92.1% of 126 | 93.1% of 116 | 95% |
| Healthy rooms agree: guide | 24.6% of 281 | 95.3% of 279 | 97.1% of 277 | 99% |
| Healthy rooms agree: others | 23.9% of 67 | 95.7% of 70 | 98.5% of 68 | 95% |
| p99 to a page's answer | 10.0 s | 3.0 s | 3.3 s | 150 ms |
| p99 to `agree` at a live end | 0.9 s, of only 27 | 2.5 s | 3.0 s | 500 ms |
| Longest refusal, in any room | 19.8 s | 17.0 s | 16.4 s | 11 s |

A fourth run, at 4878140f, got less of the machine: no wrong answer, but only 92.9% of the guide's pages, with a p99 of 23 s. An earlier workload had cfadaba post falsely. This one hasn't shown that.

## What it found

- [A killed replica stayed in use](bugs/killed-replica-stays-in-use.md), which made one answer wrong. Fixed.
- After a restore by hash, a key drifted before its first record. The page's true hash was then "nowhere in a history that is whole". The search tries the other lineages' first values: `TestAHashIsFoundPastADriftThatOnlyAnotherLineageShows`.
- [A post said healed while a member was out of sight](bugs/healed-while-a-member-is-out-of-sight.md). The likely cause is fixed.
- A sweeper that had been started with the wrong reducer by mistake failed the run with five false posts, so the judge does catch them.

## The misses

Seed 3 at 2703b573, with 1,400 faults in four minutes at 2,400 records a second: 4,363 questions in rooms that no sick server held. They are sorted by what the truth says of the replica that each refusal names. One or two of most kinds were read, so the causes are likely, not proved.

| Guide | Others | The miss | Likely cause |
| --- | --- | --- | --- |
| 53 | 9 | `unflushed` on a healthy recorder | The starved nodes were over 10 s behind. The runs above had none. |
| 40 | 8 | `unflushed` past a killed pod's log | It stayed in use. The last run above, with the fix, had none. |
| 18 | 16 | `unflushed` before a run that began while a stranger was silent | A member that was still loading, or had left, counts as having had no run beside its lister. |
| 0 | 46 | A bad load is refused: `unflushed` under stable names, `earlier` under pods' | With no provenance, the snapshot may be an unheard run's. |
| 30 | 0 | A bad load by hash is named with no key | A later event finds the key changed, but the drift isn't put down to it. |
| 10 | 1 | A skip is `unflushed`, mostly at the start of its log | A hole that a resync ended while it was young hints at an earlier unheard run. |
| 9 | 1 | A live room is `unflushed` | It unloaded, or a replica was between servers, during the question. |
| 6 | 1 | A page's drift is named with no replica | Two lineages from a snapshot by hash first find different values, and no third votes. |
| 1 | 1 | `gap` under `--until` | The room was loading again, and a new member had no log yet. |

The sweeper took a whole core and fell up to two minutes behind, so 2 to 6% of the faults had no post when these runs ended.

## Ending some of the misses

| Miss | Rule | Not chosen, and why |
| --- | --- | --- |
| A split is refused while a member is between servers | Wait for it, as for a member with no log. | To ignore it: that is just how a move to a cut-off server looks. |
| A short run ended while a member loaded, which refused for the whole lease | No hint, if the member opened within 10 s and an older peer stayed throughout. | The 10 s alone: the next session could then hide a member that was away for all of this one. |
| A bad load by hash has no key | The key whose two values differ by just what the two hashes do. All 12 such misses of seed 11 then named the planted key from their exports. | The same in listings, which would read a migrating room again each time. |
| Each search, verdict and retry waited anew | They share 10 s. A recorder that stalls late gets 3 s. One page went from 17.7 s to under 11 s on the fake clock. | A hard stop at 11 s, which would refuse a young skip whenever its last flush is slow. |

Reading the waits also showed [a false skip](bugs/hole-that-opens-during-a-wait.md).

These are single runs with `--rate 2000 --pages 600 --healthy 600`, on different seeds and a starved machine. They show no gain or loss by themselves.

| | Seed 11, before the key's rule | Seed 12, at c176cc9c |
| --- | --- | --- |
| Load average | About 180 | About 200 to 250 |
| Wrong answers, and false posts | 0 of 2,394, and 0 of 1,202 | 0 of 2,400, and 0 of 1,206 |
| Pages right: guide, others | 98.4%, 89.1% | 95.8%, 88.1% |
| Healthy rooms agree: guide, others | 98.1%, 95.6% | 92.0%, 93.8% |
| Refusals over 11 s, and the longest | 16 of 327, 19 s | 164 of 423, 36 s |

Of seed 11's ten missed guide pages, eight lacked only the key. Of seed 12's 29, 25 were for a healthy recorder that didn't flush in time, which seed 11 never had. The shared wait may add to those, and that wasn't measured apart. A third day was more starved still, with 93.2% of the guide's pages right, and refusals of up to 49 s. Its judge called one answer wrong: an `agree` under `--until`, whose note said that a cut-off log was compared only through its last saved record, at that cut. That is the documented answer, so the judge demands of such a log the position at which it came to the cut.

At first, a question that had had its wait asked no recorder that looked silent. One that has just connected looks so too, so only those that have failed the question are left out.

## Tracing the rest

Each refusal of those three days that blamed a silent stranger was laid beside its room's true runs, or asked again from its export. Each rule has a test on the fake clock that fails without it.

| Miss | Rule | Not chosen, and why |
| --- | --- | --- |
| An idle run seemed to end at its last record, so a member that opened later had no run beside it. That is most refusals in rooms with no snapshot at a close, bad loads aside. | A close says how long the run was open. | A new field: claims can't gain one. `Lasted`: a late close would then look like an overlap, which is a gap. So the time is the revision of the last list, which any release's nodes keep. |
| A roll call had its full patience at the end of a wait, and each search waited again for a dead recorder | The call gets what is left and 0.6 s, and then a muster's word stands. A recorder that has failed gets 0.3 s. | To reuse the last call's outcome: the silence may have got worse since. |
| A refusal's lead waited 10 s more for a young hole | The grace counts from the query's first head, and a lead that needs longer is left out. | To name it at once: it may be a late parent. |
| A log with no record counted as an earlier session, whose events the others were beyond | It has said nothing. | |
| A run had opened, and was still loading | Wait for its restore, also for `agree`. | To ignore it: with no restore it goes on from whatever came before. |
| An idle room's old names stayed in use | A log with no writer has left if no running replica lists it, and two have gone as far. | Ordering the lists by time: no answer may rest on clocks. |
| A hole in an idle log seemed as young as its last record | It lasts until a resync in the same run. | |
| A young hole was refused for a run before its life's restore | If that restore hadn't heard of the event, no earlier run explains it. | |

Of 47 exports that still refused, bad loads aside, 12 get the right answer with these rules. Of the others that were read, most had unloaded by the time of their export, or were recorded without the time of a close.

These are single runs with `--rooms 300 --servers 30 --rate 250 --pages 210 --healthy 200 --duration 3m`, at a load average of 220 to 300. **They measure the machine.** Cluster and fleet got 0.7 of a core in the first, and the median page took 7 s.

| | Seed 23 | Seed 24 |
| --- | --- | --- |
| Wrong answers, and false posts | 0 of 826, and 0 of 420 | 0 of 830, and 0 of 424 |
| Pages right: guide, others | 92.7%, 90.4% | 87.2%, 81.5% |
| Healthy rooms agree: guide, others | 93.8%, 100% | 81.7%, 90.4% |
| Missed questions that were for a healthy recorder which didn't flush in time | 36 of 42 | 85 of 93 |
| Longest refusal | 27 s | 41 s |

Seed 25 ran once while the load fell from 60 to 35, with all these rules and `--rooms 800 --servers 60 --rate 600 --duration 150s`. No healthy recorder failed to flush.

| | Measured | Goal | The misses |
| --- | --- | --- | --- |
| Wrong answers, and false posts | 0 of 1,658, and 0 of 847 | 0 | |
| Pages right: guide | 98.9% of 474 | 99.5% | None was refused. Five drifts with two hashes name no replica. |
| Pages right: others | 91.4% of 152 | 95% | Twelve bad loads, and one such drift |
| Healthy rooms agree: guide, others | All 274, all 60 | 99%, 95% | |
| p50 and p99 to a page's answer | About 80 ms, 1.7 s | 150 ms | Not traced |
| The same to `agree` at a live end | About 100 ms, 3.2 s | 500 ms | Not traced; likely members that load |
| Longest refusal | 11.7 s | 11 s | One of 229, a young skip in a room that a sick server held |

Seed 21, before these rules and at a low priority, collapsed. Its judge called one answer wrong: an `agree` under `--until` that lacked a last check, and noted that the recorder was silent. That is the documented answer, but the recorder was starved and not sick, which the judge can't know. It is unchanged.

### The waits on an answer's path

On the fake clock, work takes no time, so only the waits show. This is a live, unswept room of three, while two strangers have long been cut off. The next section shortens the third.

| Just before the question | Two hashes | A split, or `agree` | What would end it |
| --- | --- | --- | --- |
| All was saved, also with a node dead | 0 | 0 | |
| The same, with 1 ms on each of the reader's writes | 16 ms | 14 or 15 ms | Fewer heads: the search, the verdict, the flush and the roll call each take their own. |
| The last event was unsaved | 65 ms | 65 ms | A poke that brings the recorder's next pack forward. In a large fleet packs are up to a second apart. |
| A third stranger froze, and then the room was loaded | 0 | 550 ms | Nothing sound was found: until it is overdue, it looks like a recorder that is about to bring a run. |

## The slow answers

The benchmark kept only misses, so the tail was a guess. `bisect --timing` lists a question's waits, and the benchmark keeps each answer that is over its goal. Each rule below has a test on the fake clock, which gives its own gain.

| Cause, as seen in a day | Rule | On the fake clock |
| --- | --- | --- |
| A skip of 11 to 14 s in an idle log waited 6 to 8 s more, if the sweeper hadn't yet seen it last | A node says for how long it has had each log's last record, by its steady clock. That counts toward the grace. | 10 s to 0 |
| A drifted state's hash counted as not found, so the search waited 0.8 to 1.6 s for the silent before it tried the drifts | Drifts are tried first. | 503 ms to under 50 |
| A member that took 0.1 s to load cost 2.5 s: a full roll call, and then a pause that doubled | The member is awaited first, with a look at the head every 20 ms. | For a load of 30 ms, 209 ms to under 80 |
| Flushes took 300 ms, most of all while a node came back. Likely cause: a vouch waited for the recorder's slowest log. | While a reader waits, the others are vouched for after 20 ms. | 300 ms to under 50 |
| The last record waited for its recorder's next round | The node marks the token, and rounds are 5 ms apart until it is echoed. | 73 ms to under 10 |
| A recorder that stalled while a member was awaited got 3 s of its own | It gets the rest of the 10 s. | A refusal of 13 s to under 11 |

Preparing a query's heap ran three collections, and runs one. Over 39 rooms, asked alternately, the median process took 74 ms of CPU and 60 ms before, and 63 and 55 after. With no preparation and no collector it took 48 and 47, but large rooms need both.

Not chosen:

- **To age a hole by the recorder's clock,** which needs nothing of the store. A host may give its records their own times, and an old one would make a late parent a skip.
- **To read the sweeper's word again during the wait.** It lags by a second or more, which is still the tail.
- **To stop a roll call once some silence is sure.** An overdue recorder may yet bring the run that ends the refusal.
- **To call a recorder overdue by its usual echo,** and not after 0.5 s. That answers on less evidence.

Two more misses were ended by rules that a second reading then took out:

| Miss | Rule | Not chosen, and why |
| --- | --- | --- |
| A page's drift names no replica | Its two state hashes count as checks. One is off from its log's running hash by just the difference in the key, and the other isn't off. All five such exports then named the planted replica. | A vote of the other replicas: two hashes compare only two lineages. |
| A restarted server had sent a killed one's logs, and was then lost. Their rooms refused for good. That was every refusal of a guide room that was read in seed 41. | Such a log is whole. Once the room's lists have dropped its replica, its heir is a stranger like any other. | The same for any inherited log: a replica that is still listed has likely gone on there. To count those rooms as held by a sick server would only hide them. |

- **The heir's rule gave a false culprit.** A replica that the lists had dropped got a late parent on its heir, which was cut off, and was named for a skip: `TestASilentHeirRefusesAlsoWhereTheListsHaveDroppedItsReplica`. An inherited log is open on its heir, so that one's silence refuses the room.
- **The page's rule broke the rule on conviction.** No past was found in which it names the wrong replica. But a reported hash is no record, and where no log's own records show a drift, only two other replicas may name one. Commit c619e3a1 has the code, should that rule be widened.

**The figures below were measured with both rules, and not again without them.** Expect lower shares.

These are single runs of `bench fleet --rate 500 --rooms 600 --servers 50 --pages 210 --healthy 140 --duration 85s`, with all these rules. They are a tenth of the 2,000 pages that the goals are set for, so a p99 of `agree` is a run's slowest. All ran on six cores of a busy machine, **with the nodes' folders and the spools in memory**. Those cores were 40 to 57% busy, but 84% for seed 55, when other work shared them. Each of the last three days began while the one before it ended.

| | Seed 51 | Seed 52 | Seed 53 | Seed 54 | Seed 55 | All | Goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Wrong answers and leads | 0 | 0 | 0 | 0 | 0 | 0 of 3,844 | 0 |
| Errors | 0 | 0 | 0 | 0 | 0 | 0 of 3,844 | 0 |
| False posts and listed splits | 0 | 0 | 0 | 0 | 0 | 0 of 2,118 | 0 |
| Pages right, guide | 99.2% | 100.0% | 99.6% | 99.6% | 99.6% | 1,238 of 1,243 | 99.5% |
| Pages right, other | 94.6% | 96.3% | 95.2% | 88.0% | 88.6% | 245 of 264 | 95.0% |
| Healthy rooms agree, guide | 100.0% | 100.0% | 100.0% | 99.0% | 100.0% | 454 of 455 | 99.0% |
| Healthy rooms agree, other | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% | 118 of 118 | 95.0% |
| p99 to a page's answer | 301 ms | 256 ms | 287 ms | 243 ms | 595 ms |  | 150 ms |
| p99 to agree at a live end | 2,044 ms | 654 ms | 203 ms | 316 ms | 362 ms |  | 500 ms |
| Longest refusal, in any room | 8,052 ms | 10,471 ms | 10,091 ms | 10,837 ms | 9,941 ms |  | 11,000 ms |
| p50 of a guide page with two hashes | 90 ms | 71 ms | 81 ms | 71 ms | 137 ms | | |

One pair ran on seed 41, with 300 pages in two minutes. Without any of these rules, the p99 was 8.1 s to a page's answer and 3.2 s to `agree`. With all but the heir's it was 1.4 and 1.9 s. Seed 34, before the last two rules, had a refusal of 11.2 s whose cause remains.

### Still missed

- **A bad load with no provenance** is one fault in 14, so the other rooms can't pass about 92% while a stranger is silent. It may be a faithful load of an unheard run's snapshot, and then the culprit is an event there, so not even a drift with no replica is true in every past. That one run opened just as the last closed proves nothing, since the clocks may be a second apart.
- **A drift that is paged with the product's own hashes** names no replica, if no record had given its key. Those hashes can't be added up. The report gives the command for the room's own verdict, which has the votes.
- **The p99 of a page.** Three waits each take about half a percent of the pages: a member that loads for seconds and may as well be on a silent server, the roll call of a refused bad load, and 0.55 s for a stranger that has just frozen. Below those comes the start of a process. The first and the third also decide the p99 of `agree`.
- A live room that unloads during the question, or whose member has yet to open on its next server. That is an `agree` past a close.
- Two drifts in rooms with no provenance were `undecided` after their incidents, which wasn't traced.
- A young hole whose replica moves, and a short run that ends while a member loads, with no older peer.
- Likely, a killed run that was idle: it seems to end at its last record, so a member that it listed later had no run beside it.
- **Refusals over 11 s** where a recorder first stalls at the end of a hole's wait. It gets 3 s, since a hard stop would refuse a young skip whenever its last flush is slow.

## What failed

- The judge first read the listing 30 s after the last fault, and then once the sweeper's lag had passed it. Both left late posts unchecked: the lag leaves out rooms whose visit has lasted 30 s, and a starved sweeper had up to 26.
- Nodes built with the race detector couldn't save even 300 records a second on that machine, and the deploy went on adding servers whose predecessors couldn't close. It replaces at most a quarter at once.
- 16 questions a second at 3,000 records a second collapsed six shared cores: the median page took 14 s. A `bisect` process costs about 60 ms of CPU.
- To export each slow answer's room made more answers slow, so only misses are exported.
- On a disk that others wrote to heavily, flushes stalled for up to 8 s, and the p99 of a page was 7.1 s.
