# A second reading of the checks that were replaced

The fixes after 98968dba changed, renamed or deleted tests and checkers. A model that wrote none of them read each change, and asked whether the new check is as strict as the promises allow. Edits that only follow a renamed package or variable were skimmed.

## Too easy, and tightened

| Check | What it let through | Now |
| --- | --- | --- |
| `TestALargeRoomWithAMergeIsNotListedAsHealed`, once an open bug | Any miss, such as a needless refusal of the whole room | Only the one that it has: a needless doubt of healing |
| `TestIncompleteAnswersGetNoOtherObjection` | Any answer within the allowed class. "A false drift" is also the class of one that blames a sound replica, and the judge gives only its first objection. | Each folder also says which replicas its answers may name. |
| Node's test that a late rejection's case passes no fix | It now records in order, and rightly wants exit 1. That left no test of a rejection which 98968dba stored late, whose case must exit 2. | The test of such stored records demands that. |

A second objection to an incomplete specimen can still hide behind the allowed one, if it comes in a later way of asking.

## As strict as the promises allow

| Check | Why |
| --- | --- |
| The judge of listings, for expired splits | It allows one sentence, only beside a refusal as `expired`, for an unsettled split, in a room that had a fault. A test shows that it still rejects the other cases. |
| The judge of healing | It only gains an objection. The specimens that moved out of `open` are held to the whole judge, or are listed as misses or as incomplete. |
| `TestARefusalLeadsWithTheIncidentThatWasAskedFor` | Its dropped line wanted a refusal. `TestAnIncidentIsProvedInTheWholeRangeAroundIt` wants the split and its whole headline, in the same room. |
| Headlines of narrowed answers, and saved addresses | Each wants more text than before. |
| `TestDecimalsThatRoundToOneDoubleAreOneNumber`, and the spellings | The twins moved to two prints of one double, and the old pair must now split. Both spellings that changed are pinned under the new rule. The property test reckons what a printer gives with exact fractions, apart from the code. |
| Node's other tests of rejections | They want `order` where they had `disputed`, and every record in its true order. |
| The tests of `--check-fix` | Each that passed with no broken reducer now gives one, and wants the same answer. Others demand exit 2 without it, and exit 0 for an `order` split. |
| `TestAnOutcomeThatFewOrdersGiveConvictsNoRecord`, deleted | It asked one replay for what only a culprit's trial now does. `TestAnOutcomeThatOneOrderOfSixFieldsGivesIsDisputed` demands that of the verdict, and the manual states the limit. |
| Open bugs that became twin pasts: a writer's buffer, a silent server, a late first position, a rolled-back volume, a resent record's stamp | Each demands its wording in both pasts, and the true answer once the missing part is back, where it can be. They can't demand the old refusal, since the healthy past would get it too. They pin limits, and fix nothing. |
| Alerts after both sides restart in an outage | It wants the one alert that stands in for the lost ones, which is all that a sweeper with no nodes can know. |
| The fault simulation's check of late forks | It is now on in every run. Sixty runs of one seed gave way to a test that builds the fork directly. |

## What no check had

No test had two replicas open with a listed state under different rules of rounding. On real processes, that gave a false drift, and with three replicas it blamed the upgraded one.

## A sabotage that hung on a race

`TestBrokenSystemsAreCaught` shows that the checker of promise 5 sees an unheard run, by having the debugger hear all recorders. It did so in one pinned schedule, and only while a third server's opening took a certain time. A change to the hedging of openings moved that by 0.1 s, the broken debugger then gave a right answer, and the test failed with nothing wrong.

It now has a schedule that builds the case: a replica stays for a second on a known server that is cut off, and comes back. The sabotage is caught in that one schedule, and the sound debugger refuses. The old seed stays among those that once failed.

## The benchmarks' read-backs, and what went with bundles

Another model that wrote none of these read them.

| Check | Reading |
| --- | --- |
| The fleet's read-back, by each run's acknowledged count | The count is right, but the check was too easy, as before. Beside a lost spool it held only a log's length to a range, and skipped its contents. So a lost run's unacknowledged records could stand in for a saved one of any run. It now wants each acknowledged record by its digest, and none that wasn't given. That costs 4 bytes a record. It still doesn't check their order, and takes the count from the recorder. |
| The load's `readRoom` | Stricter: it no longer counts records past the head's end. |
| The stay on a silent server | As strict. The sabotage must still be caught as a breach of promise 5, and the old seed still runs against the sound debugger. |
| The tests that went with bundles | Each tested leads, lodging or the making of bundles, which are gone. What stays has tests: a credential's prefix in each section, a broken chain, damaged bundles, an upgrade under `--bundles`, and all 40 records of each stored node. That last test no longer asserts that two nodes hold lodged sections, which a fixture that is never rewritten doesn't need. No test now rots a stored lodged section. |

## Positions behind a backlog

In an overloaded `bench day`, the fleet's judge called two leads wrong, which had the right event at other positions. They weren't kept. Automatic positions count only what the nodes know, and the judge allowed for that only beside a sick server.

To repeat it, servers were cut off without the judge's knowledge, so that they were healthy to it and late. Twelve answers in one run then had other positions. In 11, an earlier run of that replica had unsaved records. In the other, only a close was unsaved, and the refusal named the gap that stood for it. So the product was right in all.

The judge now allows a position to be lower by at most the records that the replica's earlier runs had yet to save when the question was asked. It may be higher by one for each such run, or for each gap of one position that the report names. With no backlog and no gap it must be exact, as before. Posts get no such allowance.

## A kept incident beside a gap

`TestAKeptIncidentHidesNoRefusalWhileItsRecordsAreRetained` wanted `--incident` refused for a member that was never captured. An incident is now proved in the whole range around it, so its successor wants the room refused, and the incident's answer narrowed with that very gap, which no kept case could give. It was written by a reader who hadn't made that change.

## With the beat, `--live` and bundles

Read by one who had made none of these changes.

| Check | Reading |
| --- | --- |
| `TestOnlySweepersGiveWayAndOnlyWhileOpeningsQueue` | It allows a sweeper the 24 ms of its beat, and other callers nothing. It still demands a longer wait while openings queue. |
| `TestNoStepLeadsFromAKnownSplitToAgreement` | The first room now gets its split, which is more. The old demand stays on a room where it can't. |
| `TestTheLodgedSectionsOfTheFirstVersion` | It still demands all 40 records from each stored folder. The count of followers went with bundles. |
| The audit of jumps, and `TestJumpsFindWhatRoundsDo` | It still repeats each jump by rounds and compares whole states. It now leaves out ties from before the first waiting event. That is weaker, and rests on the argument that nothing asks about them, which no test checks. |
| The fleet's check of positions | It is looser, and rightly: automatic positions count only what the nodes hold. The slack is the earlier runs' measured backlog, or a gap that the report names, and is nothing otherwise. |
| `TestARegisteredAnswerIsGivenAgainAfterTheCuts` | It leaves out an unlisted newcomer on a silent server with no registry, which is a stated limit, and a `--since` whose position has come to mean another record. It asks since a time in its place. |

`allKnown`, which compares twin pasts, failed one run in ten on several threads, on 98968dba too. It went by the order of a read's spans, which is free, and now goes by replica and position. That change has had no second reader.

## With short records, the stream and one scheduler

Read by a model that had made none of these changes. Two checks were looser with no sound reason, and are strict again.

| Check | Reading |
| --- | --- |
| A page's p99, in `bench fleet` and `bench day` | **Looser, and put back.** It left out any skip for which the command said that it had waited, also one over 10 s old. Users wait those seconds. They count again, and the figure without them has its own row. |
| The merge's check of a new block | Comparing all nine fields of each record is as strict as hashing. **Trusting merged sources was not,** and [joined a broken chain to sound records](bugs/second-merge-joins-a-broken-chain.md). They are checked again. |
| The fault simulation's audit of disks | Sound: it opens each disk alone, and counts only what that store spells out. But see below. |
| `TestRecordsAfterDamageOnTwoNodesCanBeRead` | Looser, with a reason. Two of three copies are rotten, and the records can be read only once repair has run. It allows 10 s, and adds the harder case. Nothing checks what a read gets meanwhile. |
| The two tests of homes that missed records; `TestAnOpeningLooksOnlyAtTheLastOfManyRuns` | As strict. They wait only while they set the scene. |
| `TestAnOpeningCostsNothingByTheLogsRuns` | It has 30 runs for 100, and takes the cheapest of three. But it allows no growth, where twice was allowed, and adds crashes. |
| The later versions of a pack and a block | As strict: 3 is now known, and 4 is the next. |
| `TestARoomOfWholeRecordsKeepsNoValues` | It demanded a saving that raised false alarms. Its successor demands that there are none. |
| `TestTheStreamIsNeverCalmWhereAVisitListsSomething` | Stricter. Its longer wait comes with a check that nothing could be listed meanwhile, and it adds short blocks and briefed visits. |
| The week's brief skips | Stricter. With a registry they are excused only on a board with a silent log, and were on all. |
| `TestWeek` | It tests what it did, with no registry. No test runs the new default. One such run had 79 of 80 pages right, and one refused for lost records. |
| The documents' transcripts | They drop only the new line that `bisect` prints on a slow machine. |
| `lanes.txt`, `thin.txt` | One replay fewer each, and the same verdicts. |
| The pages' tests | As strict. The form now trims a paste, and the old demand stays on `bisect`. The limit on waiting questions is tested with 300 distinct ones. |
| A number as a key, in Node | A `Map` may now have one. The gap is still demanded where it uses both forms, and a fault there must be named. |
| The throttles' tests | The scheduler's demand each class's share within a tenth, and keep the test of shared places. The readers' test still wants rests, now of bulk reads too. |
| The model of shedding | Its limits were eased before it landed, to 75% of the rooms that could be current and 25 minutes to catch up. So it guards today's behaviour, and proves no goal. |
| The expectations' tests | The same demands, on a stepped clock. |
| `TestAPackThatIsSpoiltInTheRecordersMemoryIsSentAgain`; `TestAVerdictOnShortRecordsReadsNoMoreThanOnWholeOnes` | The same demands. Every send of the first pack is now spoilt, where a second flip could mend it. Later packs no longer are. |

**The short schedules hardly test that a node takes a short run only on what it holds.** With `bears` made to allow any footing, four of the store's tests fail, and 160 schedules pass. The case arose in one schedule of 40, in a live room, which the audit doesn't read: a plain hole is caught earlier, by its unknown chain hash. An audit of all rooms for records that a store claims and can't read, after each spell of missed packs, caught nothing either, and was dropped. What lacks is a schedule that leaves a hole behind a whole run, and keeps repair away.

## With the jump's audit, and two refusals in schedules

| Check | Reading |
| --- | --- |
| The jump's audit | **It accepts more than it did:** the state of one long round or, failing that, of a round for each block. Both are states that the plain pass reaches, since where its rounds end is arbitrary, and equality is still byte for byte. Neither alone will do. The long round fails on a key that drifts alike on all lanes, and a round for each block fails in the campaign, on when a lane was last active. |
| `checkEveryRoom` and `checkSeals` | They are the replacements that an earlier reader proposed, with all of its conditions. Each accepts one right refusal, and demands something new: a verdict up to the close, and no `agree` beside the expired seal. |
| `checkSeals`, beside a young seal | Right: a sealed log's lost records may be as new as its seal. An `agree` there is now a breach. |
| `TestADeadRegistryCostsNothingWhileAllAreHeard` | **Looser for its first answer,** 2.1 s for 100 ms. The old limit demanded [a false `agree`](bugs/new-servers-row-is-read-too-late.md), since a table that has just hung looks like a slow one. Five later answers keep the old limit. |
| `TestRebuildGivesAMendedReducerTheKeysThatItNeeds` | It wants the right state where it wanted a refusal, which is stricter. |
| `TestDocuments` | It leaves out one more note that only a slow start brings. Every other line is still compared. |
| `TestAValueThatIsWrongOrLostRaisesAnAlarm` | **Weaker, as the stream is:** it checks no chain, so a wrong value shows at the next checkpoint, and not in its own record. The stream gives no answer and stores no mark, and each reader still checks chains. |
| The judge, in `mayRestartWithItsLike` | It excuses one more shape of drift, whose twin room has the same records and no split. |
| `TestSparesHearOfTheRunsThatRide` | It asks at once for the one spare that an opening waits for, and for both 10 ms later, which is long before repair. |

## The three that were left, and the last changes

Read by a model that had made none of these changes. None is looser than its reason.

| Check | Reading |
| --- | --- |
| `TestAnOutlineOfABatchIsThatOfItsRecords` | **Looser, and right.** It no longer compares an event's number or its count of spans, since each body of a batch is an event of its own. Only the collator reads that count, and never of such an outline, so a wrong one passes this test. Every value, hash, key and parent is still compared. It gives no earlier values, which is left to the tests of `calm`: those fail if a body's uses are repeated on other values. |
| `inSmallFiles`, in `merge_steps_test.go` | As strict. With its old sizes the test fails on its own demand for several files. With the new ones its 285 power cuts run through the sorted copy too. It is at level 1, so no cut at each step meets a merge that stays short. |
| `TestAFloorIsFoundInBoundedMemoryWhereverTheBulkIs`, in `bulk_test.go` | As strict. The bound is the same, on the counter that took the old one's place. It fails if the spelling never recycles. |
| The Redux test that records add up | **Looser, and right.** A key that a replay leaves out now counts as unchanged, as the reducer's protocol says. A changed key that is left out, or an extra one, still fails. It ignores the fields `reached` and `unwatched`, whose effects have tests of their own. |
| The oracle's `loadedAnUnsentFault` | **Looser, and right.** Only an early listing may have this drift, on no replica, at a restore with no `from`, and on keys that the source got wrong in a record still unsent. Its test shows that the twin has the same records, and four near misses fail. |
| `CheckListingPastALoss` | **Looser.** "Nothing shows that it has healed" now passes beside a `gap` too, in a room with a real fault. That claims no difference. It doesn't check that the gap is what hides the healing. |
| `TestIncompleteAnswersGetNoOtherObjection` | Stricter: two allowances are gone. |
| The fleet's read-back under retention | As strict, but for records older than a time that its caller gives, which it knows to 10 s. With no such time, an expired record is a fault. |
| `claimsOn`, in the riders' tests | As strict. It passes over a run with no claim yet, where it panicked. |
| `TestManyShortRunsAreGoneOnFromWithNoReadAndComparedInOne`; `TestRecordsAreShortOnlyFromLevel3` | The same demands. One now gives all its records before the recorder can compare any, which is the case that it names. The other waits for a third copy while it sets the scene. |
| `TestDocuments`, `kept_test.go` | Five examples moved and still run. Two calls were renamed. |
| The day's pages on separate machines | **An easier load,** changed after three runs that didn't hold: shards page and deploy in turn and not at one instant, and once a second as on one machine, where it was three times. Read from its author's account only. Runs from before and after can't be compared. |

One change to the product was read too. A muster no longer gives the last node half a second if every recorder on the roll has a registry. Rows then stand in for what only that node knows. A recorder with no registry that only a slow node has heard is now passed over, as one that no node has heard always was. With only one node in reach it has saved nothing.

## Untraced snapshots, and starts with no restore

A second model read the checks that [these](untraced-snapshots.md) [rules](bugs/numbered-late-log-convicts-a-healthy-replica.md) replaced, and found these looser.

| Check | Reading | Now |
| --- | --- | --- |
| `TestTheAllowancesAreBounded` | 9% of rooms could need opening restores, and 4% of the whole ones could still be refused after that. | **Tightened:** no whole room may be refused for its start once it has them. The 9% stays, and 26 of 304 need it. |
| The judge of a refusal beside a twin | It derives the twin from the real states and doesn't enact it. In late captures that open with restores it rejects only 44% of forged suspects, so most needless refusals of that kind would pass there. | **Still looser.** The share has a floor in that test. |
| `TestAFaultThatOnlyOneLogHoldsIsNoDriftOfALaterLog` | The listing may be empty if the late log gives neither the key nor its state. | **Still looser.** The room and the page must still give the fault, and nothing else. |
| The deployments' `mayBeStored` | It now also covers a loader with no `from` beside two old replicas. Such a room may be only suspected. | **Still looser.** It is then asked again with opening restores, and held to the whole test. |
| `tools/faultcheck`'s planted skip | The next round now uses the skipped key, so no skip on a cold key is planted on real processes there. | **An easier load, still.** Opening restores would bring it back. Its lines, digests and positions all assume that each record is an event. |

## The store, the readers, the registry and the packages

Four models that had made none of these changes read the other checks that v0.7 replaced. They found the rest as strict, and these looser.

| Check | Reading | Now |
| --- | --- | --- |
| `TestAPassTakesSpareTimeUntilItIsBehind` | It lacks the crowded case of the test that it replaced, and doesn't bound CPU. | As read |
| The simulation's `ErrExpired` | Any old unacknowledged record of a replica excuses it, whatever the position. | As read |
| The crowded schedules | They leave out lone copies beside repeats, which [a bug](bugs/expired-repeat-is-passed-in-silence.md) failed. | Only that bug's test covers it. |
| `TestASilentNodeCostsAFleetWithARegistryOneWait` | 600 ms, where it was 100. A wait is justified, but nothing forbids the old bound. | **Still looser.** It is the cost of [a fix](bugs/server-that-one-node-knows-is-passed-over.md). |
| The script of [rows that are deleted after a seal](bugs/rows-deleted-after-a-seal-let-a-held-room-agree.md) | It no longer covers rows that are deleted after a seal has failed. | A test pins that as a limit. |
| The refill beside a drained node | It dropped the case in which that node stays on. | As read |
| `upkeep.txtar`, `frozen.txtar` | Any other output passed for a shortened export, and a tail wasn't tied to its replica. | **Tightened** to the exact ranges |
| The Node package's `exact.test.ts` | It had dropped its cases of `structuredClone`. | **Restored** |

The benchmarks' big rooms now log a check after their first event, since a start with no restore is a guess. That is an easier load, so runs from before and after can differ by it.

## The changes after 9a32fc4f

A model that wrote none of them read every change to an existing test, checker or load, up to c82f332e. A verdict rests on reading unless it names a sabotage.

### Looser, and tightened

| Check | What it let through | Now |
| --- | --- | --- |
| The day's judge, of `--live` in an old room | An answer that named only a healed split while today's fault lasted, or said that the healed one lasts, was `vague`. Forged reports showed both. | Both are `wrong`. Days that ran before c82f332e had the easier judge. |
| `TestAReaderThatKnowsTheRetiredLogsSeesWhatANewOneDoes` | Any `Idle` that is too small. It passed with a client whose remembered logs never age, which the old assertion catches. The new test of closed logs did catch it. | It demands that `Idle` grows, and fails with that client. It still doesn't demand equal values. |
| `TestAnOddRoomIsExaminedAfresh` | Its restore lost its `from`. The case with one moved to a test that doesn't compare swept and unswept answers. | `TestABadLoadFromANamedSourceGetsOneAnswerSweptOrNot` compares them in the old rooms. |
| `TestNonsensicalQuestionsDoNoHarm` | It was unchanged, but readers now use `ReadShort`, which it didn't call. | It calls that too. |
| The stream's audit | It knew a split by its kind and event, so one listed drift excused every later drift. | A drift is known by its replica and keys. No sabotage has shown that this catches more. |

### Still looser

| Check | What it lets through |
| --- | --- |
| The stream's audit, in a room with a listed split | It compares neither healing nor `Unexplained`, and can't tell two drifts of one key on one replica apart. Such rooms used to stay out of the stream. With the doubt for a damaged key that is equal again taken out, package `calm` and the audit amid lost servers (6 rooms a scenario) both pass. Only the visit each minute would then show the healing. It [now compares healing](#the-changes-after-24e25f30). |
| `TestALogThatIsOnlyBehindIsWaitedForLonger` | The rule changed with it. A log that is behind now gets the extra minute if one other log has passed through its values, where all had to. The old order, which wanted no extra wait, is gone. Giving every such log the minute fails this test, but not that audit. |
| The day's listings, with a retention | A fault that is older than the retention may leave the list, healed or not, and counts as it was first listed. Nothing checks that it stayed until it expired, or that its incident is kept. This also holds for shards, where it used to be a miss. |
| The day's leads | In an old room a lead may name any earlier split, even one before `--since`. It must be true of that split, and the refusal is a miss either way. |
| The day's reading back | It gets eight patiences, where it had four. With a retention it excuses records that would expire by its deadline: under `--long`, those older than about six minutes, of eight. |
| `askByHashes` | It allows one more error: that a hash is on another replica. That must be true, and the state must be a drift that its own log doesn't show. |

Old rooms are new load, and ease no other room's. They get no storm, resync only from a sound replica, and are never asked a bare question without `--since`.

### As strict, or stricter

| Check | Why |
| --- | --- |
| `.ci/run` | With its programs stubbed, a failure of each of 18 commands failed the run, those in the background too. If a foreground step fails, the background steps' output is lost. |
| `deploy_test.go`, `visit_test.go` | They count the method that readers now call. The first still counts the old one, and the second also counts records. |
| The soak, the crowded schedules, and repeats of expired records | Each lost an excuse for an open bug. |
| Reading back past positions that expire meanwhile | The comparison still finds them lost if they were too young. |
| The storm | It is as dense in a day of the usual length, and denser in a longer one. |
| `calm`'s abandoned states and returning logs, and `Differs` | Each wants the named doubt or difference where it wanted an alarm. The healthy twins of the rules must now also have no doubt. |
| The test of troubled files | A split no longer keeps a room from the stream, so a laggard stands in for it. Another test demands that such a room's next split is listed with its block. |
| `lanes.txt` | The steps that waited for an ended lane are examined a round sooner, with the same verdict. |
| The tests of `ErrInGap` | A new opening may now fill a gap. A run that goes back is still refused, and the filled log is read back. |
| `TestRowsOutlastAPauseAndACrash` | It wants the same generation after a clean restart, and a new one after a crash, which may be a snapshot's start. That costs availability and hides nothing. |
| The nine specimens that left `open` | They are held to the whole judge. |

### Which answers changed

`sameanswers` didn't fit on three busy cores. Its notes were compared after one round, not four, between 9a32fc4f and 43219f2d: about 5,700 answers of 561 tests. That leaves out package `sweep`, the campaigns of `truth`, and the tests that the old side had yet to reach.

| Change | Intended? |
| --- | --- |
| A listing with splits may be `Clear`, in about 60 tests | Yes: such a room returns to the stream. |
| Fewer notes that the history was examined afresh, and fewer replays as evidence | Yes: those passes are no longer made. |
| An agreement on whole states past expiry begins later, in three tests. Four refusals give another detail, and one of those has the reason `earlier` for `undecided`. | Yes: no agreement passes over a record that nothing vouches for. |
| `healed` changes in four answers: two from false to unknown, one from true to false, and one from unknown to false. One specimen loses a lasting drift of unknown healing. | They fit the fixes to healing, and the specimens pass the judge. They weren't traced to a commit each. |
| `"keys": null` for `[]`, for a bad load that names no key | No: 65d38bec had `keyFoundAs` return nil. It is mended, with a test. |
| One refusal among silent recorders has a lead and other missing ranges | Not traced. It may be timing. |
| 146 answers of the pinned rooms | Mostly other questions: the test draws a number for each mark that it may drop, so other marks shift all later draws. Without that draw 24 of 1,402 differ. Twenty are listings, three lack the note on a reducer of another name, and one refusal isn't given. Those weren't traced. Both sides pass the judge. |

## The changes after 24e25f30

A model that wrote none of them read every change to an existing test, checker or load, up to 884b058f. A verdict rests on reading unless it names a sabotage. The checks that this reader wrote have had no second reader.

### Two judges

**The fleet's judge was wrong.** It graded `wrong` an answer under `--since T` that named a real, healed dispute from 18 s before T. A paused replica had applied that event after T, at position 6,418 of a range that began at 5,070. The contract's point 3 hides no record whose time lies in the range, so the answer is true.

The judge now notes when each replica applies a fault's event, also after the fault has ended. It accepts an earlier split only if one of those times lies between T and the answer. That is `right` only in a healthy room, if it is called healed and all logs were compared to their ends. Otherwise it is at best `vague`, which is a miss. Nine forged answers are still `wrong`, among them the same one with all its records before T. No day has been run with this judge.

**The judge of real states was too easy.** It accepted `agree` over a hole of any age, if the replica applied the event after a restore. It now rejects that once the lineage had gone on for 10 s before a rollback: for the room, a page and `--until`, and across a restart. With [the product's fix](bugs/old-hole-agrees-after-a-move-or-on-a-page.md) taken out, it objects to the answer that a test had pinned. It demands nothing of such a hole under `--since`, expiry or a gap.

### Looser, and tightened

| Check | What it let through | Now |
| --- | --- | --- |
| The stream's audit | It compared no healing. | A split that has healed or come back since the last visit must have raised a doubt. With the doubt for a key that is equal again taken out, 8 of 40 new rooms fail. The older scenarios still pass with that sabotage. |
| The registry's tests of failovers | Only a deleted test had a recorder that outlasts one. The others ask one that has just started. | `TestARecorderThatOutlastsAFailoverMeetsANewcomersGeneration` fails if a recorder keeps the generation that it first met. |
| `TestDraftsAreSpelledOutOnlyWhileThereIsRoomToSpare` | A threshold of zero, or any below a quarter of the cores | It tries a 17th and a 15th, and fails with zero. |
| `RetainedSince`, for a registry's rows | No test asked it of a row. | `TestALongerRetentionRevivesNoRowWhoseRunMayBeForgotten` fails with the plain retention. |

The audit's first form failed in 2 of 1,200 sound rooms. In one, the faulty replica fell silent and the members dropped it, which no block says. In the other, the stream waited for a third log that was only behind. The visit each minute shows both healings, so the audit leaves those two cases out.

### New tests, each seen to fail without its fix

| Fix | Sabotage |
| --- | --- |
| A retention that overflows | No statuses are asked for; the inflow isn't counted. |
| `inflow_bytes` | It stays zero; it is given at once. |
| The threshold of spelling | It is half of the cores. |
| An idle node's lost short record | The node spells no draft out. |
| `StandAlone` | It gives no value; the merge doesn't call it. |
| `RetainedSince` | It ignores the lengthening; the next map drops that; a head doesn't ask it. |

### As strict, or stricter

| Check | Why |
| --- | --- |
| `TestAHoleBetweenTwoLivesOfOneReplicaHasOneAnswerAtEveryPace` | Its pinned `agree` was the bug. The judge now demands the change by itself. |
| `TestAnIndexThatCannotWriteItsManifestStillServes`, deleted | It called Pebble's logger by hand. Its successor fails four real operations, and still demands a write, a read and a walk. |
| `TestALongerRetentionRevivesNoExpiredSeal` | `editAsAdmin` calls `Follow`, as every real change does. Below level 4 no map keeps a lengthening. |
| `Lengthened`, among the derived fields | Only `Follow` sets it, and only with a change of the retention, which is logged. |
| `TestAClusterThatUsesBundlesUpgrades` | The two lines used a flag that is gone. It still saves and reads back at level 4. |
| The other tests of generations | "Doesn't continue" is stricter than "differs". A role now does with fewer rights. The other deleted tests were of a table that is no longer renewed, or have successors in `lives_test.go`. |
| Two tests that wanted `earlier` beside a silent server | `unflushed` names the place, as point 21 demands. |
| `rebuild` beside a silent peer | The old room must now be refused, and one with a third replica keeps the old demand. |
| `--since` past a restore from a lost tail | It now agrees, on equal states. The whole range, a bound at the restore and a spoilt twin are refused. |
| The Node packages' open bugs | Each part that was fixed is a plain test, and the rest keeps its mark. |
| `TestAReducerThatHangsHoldsUpNoOtherRoomsBlocks` | Its reducer now hangs only on the events that cross. A trace shows that it was given no others. |
| The tests of two fixes that were undone: adding nodes while others fill, and going on beside a hung batch | Both bugs are open again. New tests pin what the fixes broke. |
| The tests of frozen files | They only gain the set `v11`. |

### Still looser

| Check | What it lets through |
| --- | --- |
| The node's rig, and the fault simulation | They keep drafts short, so their load is as it was. The default of an idle node is met by six schedules, one test of the rig, and all tests on real processes. Those in turn now meet few short blocks. No fault test has a node that changes between the two. In one run of the rig's tests with idle nodes, 700 passed and 18 were skipped. The one that failed counts reads of short blocks. |
| Three tests of a bad load | Each gives an idle peer a check, without which the loader is no longer named. That is an easier load, and right: a test shows the twin past. |
| `tools/faultcheck`, with a registry | One idle recorder now outlasts the reading back, so it no longer meets the refusal when nobody can read the registry. A test of the Node package pins that. |
| `admin set --retention` | No test shows that the command asks whether a disk would overflow. Only the rule is tested. |
| The stream's audit | It compares no healing that is unknown or beside a silent log, nor `Unexplained` beside a split. |
| The benchmark of a store's day | Its store now has memory in proportion to the day's rate, so runs from before and after may differ by that. |

One room of the campaign, beyond those that CI runs, gets a needless refusal, as it did at 24e25f30: seed 13 of `parents_that_come_late_among_lives`. It wasn't traced.

## The test of reading a class once

973fe1f0 had "a class's members are read once" count looks at a prototype's members, and no longer listings of its names. A model that didn't write that read it.

It was looser. It still caught the descriptors that had cost most, but passed a listing of every name for every instance, which that commit had brought in, and which the old test forbade. Nothing else bounded those.

The test now counts both, and allows neither to grow within a record. It fails on 973fe1f0. It is looser than the first test in one way: a class is now read anew for each record, which is how a getter in a method's place is noted. The reader made that change too, so it has had no second reading.

## `checkSilence` after 55497cc3

A model that didn't write that change read it. One allowance changed: among silent strangers, a split in a room with no list of members may be refused for a newcomer.

**It is stricter on what it was changed for, and was looser in one way.** The old check accepted that refusal only with no range, and the new one only with some. All its other conditions are as they were. But it took any name that the report didn't list as a replica, so a made-up one passed, where the old check rejected every name.

It now demands that each is an origin of the room's events that has no log. With the product made to add a letter to those names, the check as it stood passed, and this one objects.

Neither form reads the ranges of a refused agreement. `TestARefusalForAReplicaThatMayHaveJoinedNamesWhatIsKnownToBeMissing` pins those.

## `TestASinceByPositionReadsNoOldPause`

A model that didn't write c25074e7 read it. It is stricter: the rooms and the limit are the same, and it now also counts the reads ahead that end after the answer. With its fix taken out it fails five times of five, with the same counts each time.

## The day's judge past a lost run, and a test's stopped nodes

A model that wrote neither change read both.

| Check | Finding |
| --- | --- |
| `covers` in the fleet's judge | It allows more, and rightly: automatic positions don't count a lost run's records. The allowance needs a gap that the report names before its range, is at most the records that the fleet knows to be unsaved, and never applies to the bound's own log. |
| `episodeOf` | A drift with no keys is now matched by its replica and place alone. One with keys is held to them as before. |
| `TestNoReaderCanTellWhatASilentNodeHasExpired` | As strict. Only the way in which its nodes come to expire late has changed. |

## Lent holes, rounded loads, classes and a returning node

A model that wrote none of these read the changes since 0d0c8e07. A finding rests on reading unless it names a sabotage. It tightened nothing.

| Check | Finding |
| --- | --- |
| `lent.go` in the judge of real states | **Stricter on names, and looser in three ways**, which hold in every campaign. It now rejects a loader's name for a hole that its lender kept for 10 s before a rollback, and a lender's for a late event. Both used to pass. The next three rows are what it newly allows. |
| Its `loadedTheHole` | A loader may also be named if the event came only to a replica that the lender moved to. That asks nothing of the hole's age there, so a loader passes even if that heir kept the hole for long and was rolled back. With no `from`, a state that a copy of itself replaced isn't timed, but the old judge timed nothing. |
| Its `awaitsAlone` | Narrow: it needs growing logs, the lender's record of the event sent, and the loader's not. |
| Its `holeHasNoSureAge` | Wider than its purpose. One such hole excuses any `undecided` in its room, whichever suspect that names, and that isn't counted as a miss. A pause of over 2.5 s counts for nothing, so a hole of 14 pauses of 8 s may be refused. It excuses no wrong answer. |
| `TestLentHoles` | New, so it eases nothing, and no wrong answer passes. But it allows 15% of misses where 7% were measured. By default it has four rooms an aspect, of which one may be missed, so it hardly guards against refusals. It passes only on so few: with `-rooms 600`, 9 of 5,712 were wrong. |
| `TestRebuildSetsNoExactLoadAsideForARoundedDecimal` | **It asks less** than the open test that it replaced, which wanted the exact balance with no `--since`. It accepts a refusal there, but only one that names the bound, and demands the exact balance from that bound. The wrong state can't pass, and a second test keeps the refusal from spreading to short numbers. |
| "a class's members are read once for an event" | Stricter: it bounds listings of names as well as looks. The tests of members that a class gains later now go through two events, and add a getter in a method's place. They no longer cover one that is gained between two reads of one event. |
| "a replay of an instance is doubted only if it looks for what a class may have" | As exact, for a changed rule. A text's `split` must now be doubted, which guards against a false culprit and costs a conviction. `String`, `push` and an index still must not be. |
| `TestAReturningNodeExpiresNothingThatHidesAShorterCopy` | As strict: its setup gains one saved record of another room, and its demands are the same. **But neither form caught its bug.** With `isReturning` taken out of `horizon`, the new one passed nine runs of nine, and the old one six of six. Why wasn't traced, so this test isn't known to guard that fix. |

## The tests of programs older than v0.6

A model that wrote neither change read a5fe7742's replaced tests, and the tightened `checkSilence`.

Those tests are as strict for what remains, but for one. A deleted test of bundles had sent a foreign room among allowed ones, which a plain pack can hold too. `TestEveryRunOfAPackKeepsToThePrefix` now does, and fails if only a pack's first room is checked. `checkSilence` is stricter, by reading.
