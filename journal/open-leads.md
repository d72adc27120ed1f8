# Open leads

Seen once, or found by reading, and not yet shown or traced. What has been shown is in [bugs](bugs).

## Verdicts and ranges

The results on generated rooms are in [the wider campaign](wider-campaign.md#results).

- `TestCampaign/each_migrates_in_its_own_time_one_of_them_wrongly`, seed 7700103, is refused needlessly.
- With automatic positions, a move through a spoilt snapshot with no `from` is refused as `earlier`, though the leaver logged a check at that cut. If the key is then overwritten it is never listed. 98968dba does the same. With `pos` it is a drift.
- A cold key's drift that first shows after its records have expired is never listed, as on 98968dba.
- Healthy Yjs rooms with many loads were refused as `expired` in about 1 query of 15, under a retention of 15 s. Generated rooms with many moves don't show it. By reading, `checkTied` refuses while a closed log that stopped before the others' retention has yet to expire itself.
- Two testers' random rooms with late parents, resyncs and rollbacks gave many skips that their models hadn't planted, on d583ae0 too. Some are the models' own mistakes, and the rest weren't read.
- `TestRoomsThatAreSweptAsTheyExpire/many_faults`, seed 105: a drift that has healed is named with `healed` unknown.
- A spoiled restore with no `from`, taken while a parent is late, is refused as `earlier` in about 4 rooms of 1,000.
- A split stayed `healed: false` though all replicas in use end equal, where logs open with restores at different cuts (1 of 1,200).
- The sweeper doesn't list the difference that `checkListings` refuses.
- `--since` after a gap with no later check is wider than asked. A file from `export --since` refuses a named pair of which one had left, where its source agrees, and may list a replica that has moved as `behind`.
- An export of a Yjs room once dropped its source's `lasting`.
- `export --until` after a skip and 1,600 restarts took 25 s, against 4 s on d583ae0. `show` takes 10 s on a log with 3,000 restores.
- With a named pair and `--until`, three of a tester's splits that d583ae0 called healed no longer are.
- With late parents, `--since` was refused as `earlier` in a few rooms where 9c810b3 named a split. It didn't recur in 2,500.
- Whole states that were never compared are refused past retention. That wasn't checked beside a late log with no restore.
- By reading: an unnamed log that goes on past `--until` could get a healthy named pair refused as `earlier`. It didn't show in 45,000 questions with random bounds and replicas.
- A sweeper under a wrong reducer may still [take a log for one that began late](bugs/wrong-reducers-marks-take-a-drift-for-a-late-start.md), if the event that it skips has no parent in that log.

## Logs and nodes

- Six copies of `TestPromisesHoldWhileNodesFail` on four cores, at a load of 360, twice had an acknowledgement after 11 to 12 s.
- A room whose replica loaded a snapshot of an unheard run is often refused as `earlier`, as on cfadaba, with no word of the silent recorder that settles it.
- A test's Go server once died while it was frozen, or just after, with nothing on its standard error. That didn't recur in 25 freezes, and the signal wasn't recorded.
- A page whose hash wasn't found took up to 22 s while its two recorders failed in turn. By reading, the search and the room's own verdict each wait.
- By reading: a skip is listed once its hole has lasted under a running writer, though an unheard run just before may have misapplied that event with no effect.
- One run in the middle of an upgrade gave four passing refusals as `chain`.
- An `export` calls the roll and then asks for a fresh head, and each may wait. With a server half cut off and a node's restart it took 12 to 14 s on cfadaba. The roll's share has since fallen to about 2 s.
- On a badly overloaded machine, one of six nodes that was killed for a second took 100 s to be ready.
- Some tests of `internal/capture/node` take it that records which can't be saved leave in one pack. An idle pump may send the first ones alone, and hold the rest. That failed one test once, which is mended. With a `synctest.Wait` after `give`'s first record these fail too, though none was seen to without it: those of `leaveOneCopy`, `TestASealThatASparesRecordsUndoIsListedAgain`, `TestALogThatCannotBeSavedLeavesTheOthersTheirVerdicts` and `TestReadersCountZonesOnlyOnceOlderSpillsAreHome`. `TestANewRunBuildsOnlyOnRecordsThatTwoZonesHold` then hangs. A save just before the cut mends that, since the pump then waits for its next round.

## Connectors

- By reading, `pump.fail` drops the spool's entries of a run that the nodes refuse, and an earlier release's recorder can send from a spool that it hasn't locked.
- With a shared Yjs client id, 7 of 40 rooms name a later clashing pair than the first. In the one that was read the first pair had been deleted, so only `own_hash` showed it.
- Loads of a Yjs document that no later load continues stay in use. A sweeper took 2.2 GB beside one with 500 loads.
- After an upgrade from 9c810b3, 400 rooms with 899 posts gave six more, all drifts. Two look like old ones at new positions.
- A later incident on the same event is listed but not posted if it has healed when first seen, and the earlier one leaves the list in that very visit.
- By reading, `Finding.explains` may take a drift for another of the same log, which was posted and listed as lasting until that visit. The new one is then listed, but not posted.
- When an unheard run arrives, a room may be posted twice: a suspect and then the real culprit (10 of 15 suspects), a second suspect (2 of 15 in another run), or the same skip again (15 and 9 of 40, on an overloaded machine).
- A drift between two runs with no restore is a suspect, whose `suspect.replica` may be a healthy one with an unheard run there.

## Incidents and privacy

- A room whose logs closed while split, and then wholly expired, is still refused as `expired` after each replica has restored one state and logged a check. The refusal says that checks would settle it.

## Checkers that excuse too much

- Once a room's start is out of view, the judge of real states accepts any refusal as `expired` or `earlier`, unless the room is sound or all its faults are plainly in view. [Some narrower allowances](real-states.md#which-allowances-are-still-needed) have no twin rooms either.
- That allowance and the others are [bounded by forged reports](rooms-with-habits.md#the-judge). Under `--until` a quarter of the forged agreements still pass, and half of the flipped healings. Past expiry most forged refusals do.
- It doesn't time a hole that an early listing posts.
- The fault simulation holds an answer about a live room to a count of records. It misses a run that is left out, if as many others came during the question.
- With its default flags `tools/faultcheck` always has a recorder cut off, so it demands a closed room's verdict during faults only with `--cut-off 0`.

## From the closing runs

- What keeps nodes busy for minutes after [a whole fleet's day](closing-runs.md#six-nodes-of-six-cores-in-three-zones) has ended wasn't profiled.
- A node that lagged while the big room was recorded stored half as much again as its peers.

## From the testers of the correctness fixes

None of these was traced.

- Eight flags of loss in one run with a short retention looked like reported `ErrExpired`, or a leak in the tester's cut.
- With `--until`, six generated rooms went from `healed: true` to `null`. [One cause](bugs/later-fault-on-its-key-revives-an-old-split.md) of that is mended. With a time after their last record, 3,039 rooms all kept their healing, and one named pair's drift lost its replica.
- In a small day with a retention of 100 s, a healed drift had `healed: null` for the 3 s before it expired, by the doubt of its own hashes. In two such days on busy cores, `--live` on one healthy old room with hundreds of logs spent up to 9 s on its own work. A third day didn't show that.
- The jump's audit failed in one generated room of 13,000 with bounds. What it printed differs by an empty list of keys, for none.
- Bounded exports don't record overdue holes.
- After a takeover and a second failure, `splits` says that rooms can't be saved, though they are.
- `bisect` went from 0.5 s to 3-11 s in often reloaded rooms, on two cores.
- Of 240 random Node rooms with rejections and a fault, 31 got `agree`. In the two that were read, only one replica had seen the faulty event, so that answer was right. In 240 more, where all replicas end with all events, none did so wrongly.
- An upgrade changes the `group` of some payloads, so a firing alert's group may list nothing.

## From the testers of the later fixes

None of these was traced.

- With a reducer that holds states, a split room of 106,000 records a log took 85 s, and the sweeper hadn't listed its second split.
- Under faults two suggested queries were refused, and once an export, apparently during a move. `unheard` often names position 1 and hides the real place.
- After a restore of all nodes, a few rooms were `disjoint`.
- With a revoked credential, `splits` blamed an unreachable node. `replicas` and `dump` write no access line.
- In Node, a restore with only a cut, from a peer that holds rejections, is refused as `earlier`.
- Expired rooms' alerts vanished within their ten minutes, after repeated restarts of everything.
- Just after a move, `state`, `diff` and `cat --until` briefly exit 3 if a recorder is cut from one node.
- With a retention of 15 to 20 s, `bisect` agreed with only a note once the faulty replica's log had wholly expired, and some splits expired before they were listed. Both happen on 98968dba too.
- The script of an export that expiry overtakes showed once on a saturated machine, where the file held 101 records and refused as `expired`. It passed three later runs.
- The generated room `a_fault_in_a_whole_state`, seed 102, is refused needlessly, on 98968dba too.

## From the testers of the long day's changes

The machine was very busy, so times say little.

- With 25 s of retention and after faults, `serve` took 32 to 38 s on a healthy room of 1,108 ended logs, and refused it as `expired`. With late runs, two questions took over 40 s, and three recorders' closes timed out.
- The fleet's judge takes a room for healthy from the moment that it has healed. But a paused replica may apply the old split's event later, and `--since` then rightly names that. It graded three such answers as wrong.
- `each-fault` ran twice, unchanged, on five shared cores. Nothing was lost, wrong or listed late. The first run failed on [a bug of `compare`](bugs/compare-fails-with-an-old-file-beside-a-dead-node.md). The second failed on [a refusal with no range](bugs/refusal-for-an-unnamed-replica-has-no-range.md).
- Two planted splits in rooms of hundreds of runs were missing from the last `splits`.
- With tiny strides between marks, two rooms in 5,600 questions had `healed: null` when swept, and true or false with `--exhaustive`. With no `from`, `splits` sometimes says `healed: true` where `bisect` says `null`, and some listed drifts later lose their keys.
- With a payload split of three against two, neither side can be rebuilt.
- A healthy whole-state room was `undecided` after expiry and resyncs with no state. A refusal advises a `--since` past the next snapshot where there is none.
- The fault simulation asks outside `source.ForQuestion`, so its schedules miss a question's reads ahead. Three families passed with that patched in.

## From the work on overloads

- By reading, a recorder that stops without closing its logs, as `record` does, vouches no more until it has left the roll.
- For a minute after nodes were added in an overload, each turned down about a tenth of its short records as unfounded.

## From the testers of the frozen formats' changes

None of these was traced.

- Records stayed 2.6 to 3 retentions on completely full disks of 32 MB, and repair there fetched hundreds of MB that it seems to have discarded. An emptied node among full peers wasn't ready in 120 s.
- An index's table was empty after one imitated power cut of 61, and the node rebuilt its index. The tester's copy may not have been synced.
- By reading, the inflow that `status` and `admin set --retention` go by counts fresh blocks, which [can be far larger](bugs/a-lost-short-record-takes-later-ones.md) than merged ones.
- In a slow room with many moves, a listed split expired before it was kept as an incident.
- After a seal, a drift with no `from` that `bisect` names as `lasting` was listed only as differing. Beside silent or sealed servers some skips were listed after 46 to 58 s, and a few never.
- By reading, the stream checks a returning faulty replica's restore against its own closed log, so a busy room might stay "healed" for five minutes.
- One `admin drain` took 107 s on busy cores, beside 16 refusals as `unflushed`. One `remove --lost` never took effect, and its output was lost.
- After a restore of all nodes and then expiry, `cat` exits 0 on a continued log that the other readers refuse.
- Healthy Redux rooms with one package of v0.6 and one of v0.7 were `undecided` in 4 of 24, and `compare` said `differs` in 3. The one that was read had an old record with an `undefined` field.
- `rebuild` lost an `undefined` field that only the fixed build makes.
- On a full disk, an undamaged node logged "short records can't be spelled out" for files just past their retention.
- A newcomer that restarts prints `ready` while it still fills. `fetchMark` ignores `Settled`, which matters if moves ever overlap.
- An instance that holds a `Buffer` gets a healthy Node room refused if its reducer reads an optional field.
- A bad line while `record` stops in an outage leaves it needlessly silent. One refusal said `gap` though servers were only paused.

## From the testers of the last fixes

None of these was traced.

- **A sweeper once posted a false skip** for a parent that was 6.7 s late. It didn't repeat in 76 replays.
- A joiner that leaves for good while a parent is 3 s late is posted as `skipped`. A real skip leaves the same records.
- A `-0` in a key that only the fixed reducer reads gave a wrong `rebuild` in two random Node rooms of 300, and `reproduced` in one.
- By reading, `due instanceof DateTime` may still get a sound replica blamed, and `rebuild` ignores `own_keys` where it gives a reducer all keys.
- A spool's `.partial` isn't synced. After a power cut the room was still refused, but a cut in the middle of a writeback might excuse it.
- A later lent hole of unproved age refuses a whole room, though its earliest culprit is proved. A healthy room can be `undecided` for a moment if a joiner moves while a parent is late.
- The audit of a jump's landing failed once among the seeds 1000001 to 1002000 of `TestLentHoles/whole`, over where own hashes last agreed.
- A recorder that was frozen for 8 s got 19 of 48 questions refused.
- Recording large plain objects in Node took 1.2 to 1.7 times the host's CPU of 0d0c8e07, and moments about 2.5 times. The machine was busy.
- With a drained node switched off and two others just refilled, `admin add` and `admin remove` waited for the drained one.
- Erasing on a full disk logged "a block is damaged" for the erased rooms.
- During the import of a file, an unrelated room with no list of members was refused "since 1969-12-31".
- One `cat` of 90 exited 2 with a node down, and `bisect --case` once did as records expired. No event was missing.
- **`diff --at` printed a closed member's young hole as a difference** in 9 rooms of 15, where plain `diff` refuses. [The closing checks](last-checks.md) saw a late parent in `diff` twice.
- By reading, a held state's move leaves out an id's padding, so whole-state rooms with records of both releases may share a replay.
