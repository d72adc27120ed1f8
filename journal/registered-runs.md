# Registered runs

## The problem

Among 400 servers one is nearly always silent, and it may have loaded any room. On two days of `bench fleet` at 98968dba, in rooms that no sick server held, a bare `bisect` named the event for 67 of 151 pages, and 47 of 124 healthy rooms agreed. The refusals are right: in twin pasts the nodes hold the same, and the truths differ. So the missing fact has to be recorded where a cut-off server can still write it: in the product's database.

## The design

A registered recorder keeps one promise. **Before its host holds a state for a run, the run has a row in the registry, or its opening is saved on the nodes. The row goes only after that opening is saved.** Its vouches name the registry's generation, and the roll keeps that.

If a roll call misses only such recorders, the reader reads the room's rows, and then its head. It passes over their silence unless a row's run is missing from that head, or the head has a run of theirs that is neither closed nor drained.

**Proof.** Take a silent recorder's run that had a state when the roll was called. Either its row was there when the rows were read, or its opening had been saved before, and so is in the later head. If the head lacks it, the row is found. If the head has it and it is open, the recorder still counts. If it is closed or drained, all its records are saved. So nothing of that recorder's is missing, which is what a roll call proves. No clock or lease takes part, and any failure leaves the roll call as it was.

It all happens behind `CallRoll` and `Muster` in the client. So no rule of a verdict has changed, traces still count, and exports, sweepers and `serve` need nothing of their own.

| Part | Why |
| --- | --- |
| A session uses only the first generation that it meets. | With two databases alive, it could otherwise write to one while readers read the other. |
| A node has some recorder read the rows. | Nodes and debuggers need no credentials for the product's database. |
| The promise waits until inherited spools are sent. | Their runs may have no rows. |
| A run that is placed anew waits for a row before the old one is closed. | In between, nothing else tells of it. |
| A restore of all nodes turns it off, until that is confirmed. | It may have lost an opening whose row has gone. |
| The nodes open a silent recorder's registered runs in its stead. | See below. |
| After 25 ms, a reader tries the registry beside the muster, and waits only for the room's holders. | A muster waits for every sound recorder. The muster goes on, so a dead database adds nothing. |

## Measured

Single runs, on four cores that other work shared. The registry is a table in memory whose calls take 2 ms. The counts are for rooms that follow the guide, and that no sick server held. No answer was wrong, in any room.

| `bench fleet --registry --keys 4` | Seed 9702, 100 servers, 80 s | Seed 9703, 400 servers, 60 s |
| --- | --- | --- |
| Pages with two hashes | 132 of 134; two name no replica | 73 of 73 |
| With `--live` | 134 of 134 | 73 of 73 |
| With neither | 134 of 134 | 73 of 73 |
| Healthy rooms that agree | 158 of 158 | 75 of 75 |
| p50 and p99 to `agree` at a live end, ms | 251; 697 | 323; 1,573 |
| A load's wait, p50 and p99, ms | 24; 80 | 28; 118 |

The first had `--rooms 500 --rate 500 --pages 220 --healthy 220`, and the second `--rooms 1000 --rate 400 --deploy 15m --pages 100 --healthy 100`. **The p99 to `agree` missed its 500 ms**, which was [traced later](time-to-a-page.md). What the read beside the muster gains by itself wasn't measured. `bench day --registry --scale 0.01 --duration 20s` got all 27 pages and 10 healthy rooms, with a p99 to `agree` of 221 ms.

### Which to try first

`bench fleet --registry --seed 9704 --servers 20 --rooms 400 --rate 400 --keys 4 --pages 0 --healthy 0 --sick 0 --node-down 0 --warm-up 3s --duration 12s --session 15s`, for 2,600 runs:

| The nodes' head start | A load's wait, p50 and p99, ms | Runs that get a row |
| --- | --- | --- |
| None | 3; 23 | All |
| 5 ms | 8; 13 | 98% |
| **25 ms** | 22; 31 | 30% |

The registry is the quicker by 18 ms, which is little beside loading a snapshot. But at 400 runs a second it would cost the product's database 800 writes a second. So the nodes go first, unless they are known to be out of reach.

### Schedules

`TestARegisteredAnswerIsGivenAgainAfterTheCuts` asks six questions during two cuts and after them. Of seeds 20000 to 22999, 1,867 were run, and one changed an answer: [a bug](bugs/unnamed-replicas-gap-hides-an-earlier-bad-load.md) that takes no registry. After its fix, that seed and the 1,160 from 30000 on changed none.

The test was corrected twice. It hid unlisted newcomers on silent servers with no registry, which nothing finds, and it sometimes left no recorder to read the registry. And it compared `--since` a position that a late run had moved, so it now asks since a time too.

## What failed

- **Reading rows only where a run is suspected.** The 17th schedule changed its answer: an unlisted newcomer had erred first, and no rule suspects one. The registry had its row, but nobody asked. A server that no node had heard was missed likewise. Now each node reads all rows every 2 s, and opens the runs of recorders that are overdue, written off or unknown. A reader's read does so at once.
- **Standing in only for overdue recorders.** A cut takes 2.5 s to show, and in two schedules the registry failed before the next look. A row that is half a second old now counts too.
- **Making gaps of rows at the seal.** It needed the registry to be up just then, and three ways into a seal. Standing in made all that needless: the run is an ordinary silent log by then.
- **Counting every unclosed run.** The first day of `bench fleet` refused 9 of 377 questions in rooms that no sick server held. Each had a run out of a killed server's spool, whose heir had since died. Such a run is whole.

## What it doesn't cover

[A later design](a-registry-on-the-roll.md) has since made an unreadable registry refuse.

- A database that loses a commit and keeps its generation, or nodes that lose both copies of an opening while its recorder is silent.
- A host that loads a room after the error.
- A split that no rule calls the roll for, or an unreadable registry, in the 3 s before the nodes stand in for an unlisted newcomer's run. On a server with no registry, such a newcomer is missed for as long as the cut lasts.
- A row that was left behind, for an empty run that the nodes have since forgotten, becomes a silent log once its recorder is silent. That needs a seal.

## Numbered runs

[The other design](../experiments/numbered-runs) has the product count each room's runs. Over four days of `bench fleet` it got 712 of 712 guide pages with no hashes, 710 of 712 with two, and 595 of 595 healthy rooms. The whole command's p99 was 126 to 775 ms. It lost for these, each shown in a trial:

| Trial | Numbered runs | The registry |
| --- | --- | --- |
| A kill just after the write | The room is refused for good. | Nothing, once the spool is sent. Otherwise a gap in that room, after a seal. |
| The write fails | Nothing is recorded, and the room agrees. | The nodes take the run, or the load fails. |
| A listed member errs on an older, unheard recorder | `agree`, and then a later culprit | Refused |
| The table is made anew | A false `agree` | Refused |
| One server reads a stale copy | `agree` and refusal alternate. | PostgreSQL's read fails there, and another recorder is asked. |
| The counter begins at 1,000, or is turned off | Refused | There is no count. |
| The database is dead, and nobody is silent | 1.26 s more | No more |
