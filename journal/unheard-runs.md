# Runs that no node knows

`Recorder.Log` waits for neither network nor disk, so a run that no node knows is always possible. cfadaba met that by having every recorder vouch, and failed both ways. One frozen server got nine pages in ten refused, in rooms that it never held. And a run that was lost, overlapped or misplaced still got a healthy replica named, since no roll shows those.

Four rules replace the cases. An answer covers the runs that have reached the nodes, and lists under `unheard` where another could lie. The more a room's own records hint at one, the less silence refuses. Only values join two runs. No minority excuses a recorder.

## Who is waited for

| Option | Result |
| --- | --- |
| Every recorder, for every closed or reloaded log | In a model fleet of 30 with four silent, 1,260 of 1,950 queries about rooms that none of those held were refused. Nine in ten took at most 4.5 s. |
| Nobody, unless there is a hint | Some 500 lines fewer, by estimate. But 20 more of the roll's 71 tests fail, and a room that split 12 s ago on a paused server agrees. |
| A lease in place of kills, heirs and excuses | On paper: every kill refuses closed rooms for five minutes, and hints lapse into false culprits. |
| Hints, a lease, and a count of the silent against the room's width | 0 of 1,959 refused with provenance, and 61 of 1,895 without; 0.11 s. But a last session on fewer servers, all silent, got `agree` over a split that lasts. |
| The same, but any recorder that is cut off refuses `agree` past a close | That false `agree` is gone. Of 209 such queries with provenance in `TestFleet` with 30 servers and 40 rooms, 31 are refused: all its closed healthy rooms, and no split or page. Without provenance, 10 of 184 more are, all bad loads. |
| **The same, with no count** | See below. |

The count doesn't scale, since 4,000 recorders always have three silent, and a floor of 2% of the fleet was only a judgement. With three of 30 silent, or one if a room had one server or no lists, it refused every live room that had been reloaded. So it went. These are `TestFleet`'s refusals as `unflushed`, with 30 servers, 40 rooms and seed 1, in rooms that no silent server held:

| Cut off | Queries | With the count | Without |
| --- | --- | --- | --- |
| 2 | 396 | 68 | 68 |
| 4 | 278 | 62 | 50 |
| 5, `-fleet.rack` | 197 | 54 | 39 |
| 2, `-fleet.moves` | 72 | 5 | 5 |
| 4, `-fleet.moves` | 50 | 35 | 1 |

The rest are closed `agree`s, bad loads and skips. None of all 2,454 answers was wrong, or agreed over a split, either way.

Older tests showed that the count had covered for three hints, which stay as hints:

- A list names a member that had no run.
- A room with no lists is loaded during a silence, and a replica whose log has expired doesn't come back. With no rule for that, it agreed over a split that lasts: `TestARoomThatIsLoadedDuringACutWaitsForAReplicaThatNoListHas`.
- A reader's bound lies past one log's close, while another log runs.

What is left is said in the report: a stay on a silent server that a resync has ended gets `agree` with `unheard`, and a split may not be the earliest.

## What a call costs

The full call had every recorder vouch for each query: 1,900 vouches a second on a node with 400 recorders and five queries a second, and 7,900 with 4,000. `Muster` shares tokens, waits for nobody overdue, and asks only since the room's last opening where that is enough. It stays under 1,000. A closed room's `agree` then takes 0.5 s at 400 recorders, and 4.9 s at 4,000.

A muster calls a recorder silent if any one node does, so only the full call may refuse. That at first took 8 s after a freeze, until the connection timed out. Refusing on the muster was rejected: a recorder that one node has lost would refuse every closed room. The node instead gives up on one that holds a token for 2 s without any call, since a sound one calls within four rounds even when it is behind. On real processes, asked at the moment of the freeze, a refusal takes 2.1 s each time, and on cfadaba 8.1, 7.6 and 7.1 s. The two ran alternately, on a busy machine. The price is a refusal during a pause of 2 to 10 s that was waited out before.

Notes alone ask only who has been silent for ten seconds, which waits for nobody.

## Seams

In 2,000 healthy model rooms with a lost, overlapping or swapped run, 1,801 had a false culprit or lead. None has once a value that differs across a run's start is a `gap`. Of real faults soon after such a start, all `misapplied` and `duplicate` are still named, and 24% of skips and 37% of drifts are refused. Hosts that restore at each load have no seams.

A run can't name its predecessor, which may be on a server that is cut off. An epoch for restores of all nodes would miss those that no node notices.

## The week, and faults under load

Each was run once, on a busy machine.

| Run | cfadaba | With these rules |
| --- | --- | --- |
| `bench week --seed 71`, stable names, 704 pages | 0 refused | 0 refused |
| Seed 72, 714 pages | 0 refused | 1 refused as `unflushed`, also with pod names. A later build refused none, and it wasn't traced. |

Both get one page of seed 71 judged wrong, for a real `misapplied` event that the judge doesn't count among its causes.

`tools/faultcheck`, with a node paused and one killed, found skips that were never named: short closed logs end in young holes, and it always has a recorder cut off. That is the rule's price, so its judge now wants such a room listed as differing in time, and named within 30 s of the cuts. That run's load was three times what the nodes could save. It also had five splits listed late, and a closed room refused while the load's senders were 80 s behind. At 30,000 records a second no promise was broken.

One of three runs of `namespaces.sh`, at 20,000 records a second, failed with 75 refusals and 33 unnamed skips. Its log shows this:

- 42 refusals were of `agree` past a close: 37 healthy rooms, and five that ended before their fault. The other 33 were those skips, each in a closed log that ends under 10 s after its hole.
- Each counted 37 silent recorders, and the probe had killed just 37 for good. So no live one was taken for silent.
- One of those was killed 15 ms before the script killed all nodes. They compare closings only every 100 ms, so they came back with the roll of a cut, and nobody sealed it. `TestAKillJustBeforeAnOutageIsNamedAsTheCauseOfRefusals` plays that.

That one recorder demands all 75, by [a limit](bugs/recorder-that-ends-in-an-outage-refuses-every-closed-room.md). The log can't say whether other kills were missed too, since a refusal counted the killed with those that are cut off, and 22 named another recorder. It now counts them apart. The judge is unchanged, so such a run still fails.

One run after that had 400 senders and 240,000 logs, twenty times as many, on 32 cores with a load average over 120. It failed: 64 late acknowledgements, 17 late listings and one needless `unavailable`. All began before its second fault, and the sweeper found its first split 150 s after its start. Overload is the likely cause, but that wasn't proved. Nothing was lost or wrong.

## What failed on the way

- A muster took a node of cfadaba, which lacks the call, for one that is down, and so missed a recorder that it alone knew.
- An export kept the muster's word, and refused for good where its source agreed.
- An excuse that failed for lack of nodes stayed on the one that it had reached, and gave a false `agree` after that node's restart. The client now lists the rolls first. A partition within that one round trip can still leave it there, and the old tests still agreed falsely. So an excuse also keeps its age when it is copied, and on disk by its file's time, and any later call undoes it, on the nodes and in a reader. Raising a recorder's turn whenever it returns was rejected on paper: a node that was paused would outrank the others' true excuses.
- With a stranger silent, an unknown replica was refused though the same call had just brought its log.
- A test failed 2 runs in 12, and then none in 62. Holding up the openings by a millisecond made it fail each time: the query overtook them, and called the room `expired`. A room with nothing retained now calls the roll, as an unknown one does.
- Eight real servers, with rooms that moved among them while one was silent, showed three false accusations that the model rooms had not:
  - A lost run was posted as a skip where only a record or two followed the seam. The pass reports no drift there, so a skip's keys are now compared across each seam directly.
  - A parent that came 0.15 s after a move was posted as skipped, if the log had closed with no check. A log whose last record is under 10 s old now gets the grace too. That goes by the record's time, so a clock that is far off loses it.
  - A faithful load of an unheard snapshot was a refusal's `lead`. Only skips had been held back there.
- In the same runs, 15 refusals gave an `--until` that was refused in its turn, some in a circle. A log that has all of the cut's events now ends there, and the range is moved back until the same silence allows it. None of 124 suggested commands failed after that.

## A run before a log's first

A replica may begin on a server that is cut off, and go on elsewhere with no restore. Its log is then blank, or only behind, and the room got `agree` with nothing under `unheard` (18 of 1,440 rooms on real processes had a lasting split there).

| Option | Result |
| --- | --- |
| Refuse | Not built: every newcomer leaves the same records, so they are no hint. |
| List position 1 of every log that began in the silence | It hid the later, likelier place of each replica, and failed the tests of those. |
| List it only if the log is blank or behind | Chosen. It waits for no recorder. |

## A move with no close

In schedule 383000216 a replica left a server with no close, and went on at another. The old recorder truly vouched for the log, and a live end called no roll. So a query 12 ms later agreed, one record short. The hole was old: 7b500f78 passes the schedule, where its slower answer lets the opening arrive, and fails `TestAnAgreementWaitsForAReplicaThatHasJustMovedWithNoClose`.

| Option | Result |
| --- | --- |
| Muster before every `agree` | Not built. Every live room would wait as a closed one does: 0.5 s at 400 recorders, and 4.9 s at 4,000. |
| Refuse while any recorder is silent | Not built. A replica that only lags leaves the same records. |
| **Muster if a running replica lacks events, and list any silence under `unheard`** | The schedule failed 9 runs of 9 before, and none of 10 after. Such an `agree` should wait as a closed room's does, which wasn't measured. Splits and pages don't wait. |

Open: if the replica that moves so lacks no event, nothing hints at the move. Until its opening arrives, `agree` ends where the old run does, and misses a bad restore there. The first option would close that.

## A run whose recorder is sealed

A healthy replica closed while a parent was late, and got it on a server that was cut off. That was refused, until `seal --silent-for` took the server off the roll. Then the parent was named and posted as skipped (1 of 150 rooms on real processes).

A running peer still listed the replica as a member, which already refuses an `agree`. It refuses such a skip too, and the sweeper holds it back. `bench week --seed 81 --names stable` gets 721 of 721 pages right with that. Without the hint the records are those of a real skip, and it was still named: a later run of 150 rooms had one such, and one `agree` over a split in a lost run, both in rooms with no lists.

So a seal has to leave a trace. A recorder that is excused with no spool sent is *written off*, and its entry on the roll keeps its *lapse*: the time from its last vouch to the seal.

| Option | Result |
| --- | --- |
| Keep it on the roll as lapsed | Not built. No closed room would agree again, and ending that is what a seal is for. |
| A rank of silence below "killed", for the whole cluster | Not built. A fleet always has a seal from this week, so every young hole at a close would be refused, also in rooms that began later. |
| A lapse with no end, since the server may run on | Not built, for the same reason: a complete file's holes are all young. |
| A claim in each room | Not built. Nobody knows which rooms, so each seal would write to all. |
| **The lapse, held against each log's pauses** | Chosen. Only a log that had no writer at some moment of it is marked. |

The lapse rides in the entry, so the roll's turns, file and gossip carry it, and any higher turn ends it. Each head has the lapses: the newest 16 of the killed and of the others, and for each kind one that covers the rest. Folding can only widen the doubt.

An heir that found no spool used to excuse with no trace too, and is now a write-off. A recorder that was seen to be killed refuses no skip while it is on the roll, so its seal doesn't either: the place is only listed.

I first had a rule for a lost run at a seam. Its test was already refused as `gap`, since only values join two runs, so the rule went.

## Sealing with nobody awake

`admin set --seal-after` replaced a systemd timer, which needed a host with an operator's credential, and would seal a whole fleet during an outage.

| Question | Choice | Rejected, on paper |
| --- | --- | --- |
| Who seals? | Every node, at random moments, since a seal is safe to repeat | The first node, which may be the stuck one. A sweeper, which is optional and may not seal. |
| What is "many"? | Over a fifth cut off, or over half silent in any way. One never is. | One share for both: a pod that keeps crashing leaves many killed recorders, and would stop all sealing. Ignoring the killed: a proxy's end looks like a kill of all. |
| Right after an outage? | Two looks, 10 s apart, must both allow it. | One look: recorders come back one by one, and the last fifth would be sealed. |

A recorder that is sealed no longer counts, so an outage that spreads more slowly than the setting is sealed a few at a time.

On three real nodes that were upgraded from cfadaba, with `15s`, 10,000 records a second from 20 senders and one node killed, a frozen recorder and a killed one of cfadaba were sealed after 31 s of silence. No sender was, and all their records read back. That was one run.

## A witness that was lost while the nodes waited for a paused one

`TestPromisesHoldWhileNodesFail` failed on a loaded machine: closed rooms were refused for a recorder that had been killed, but not seen to be.
It came back in one of six runs with the faults put off by 0 to 3.2 s, as a slow restart does. One node was paused. Two recorders were killed 0.81 s apart, and about 0.11 s after the second another node was wiped.

The nodes held one hearing of witnesses at a time, and each waited 750 ms for the paused node. So a closing could go unasked about for 850 ms. If a witness died in that time, the kill could never be proved, and closed rooms got no `agree` until a seal.

| Option | |
| --- | --- |
| Decide without the slow node | Unsound: it may be the one whose connection is open. |
| Take one node's word | Unsound: no node alone can tell a kill from a cut. |
| **Begin a hearing every 100 ms, whether or not the last is over** | Each still waits its 750 ms before it decides, and a node's word on a later question stands. |

That leaves 100 ms, in which the loss of a second node still leaves a kill unproved. The fault test's judge doesn't excuse that, so it can still fail so. Asking at once would narrow it to a round trip, but not close it.
