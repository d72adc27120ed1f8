# A second reading of the last checkers

A model that wrote none of them read the changes to tests from 42b27d61 to 05457e1d. It ran the edits marked *ran* once, on a copy. Another model then made the edits, and added what became of each. The sound rows were left as they are.

## To tighten

| Test | Was the old one wrong? | As strict? | Edit | What became of it |
| --- | --- | --- | --- | --- |
| `TestLoadsThatMigrateCostNoMoreThanTheirSquare` | Only in using wall time | No. It has fewer loads, 20 for 16, and no longer demands a split. The old limits hold: 25 and 100 loads take 126,867 and 1,550,094 allocations, or 12.2 times. | Use `cost(25), cost(100); many > 16*few`, those numbers in the message, and `loads < 30` for the oracle. Add `Equal(t, "a drift", strings.HasPrefix(got, "drift on guest-0 [title]"), true)`. | Applied. |
| `bench week`'s gate | Yes, where an hour is a clock's step | No. It excuses a suspect that isn't the earliest, any `--hour`, and any number of pages. Five steps already prove 10 s, so six hours can also excuse a provable skip. | Use `case 6*o.Hour < protocol.MaxLag && p.suspectsBriefSkip() && p.suspectIsRight():`, with `func (p page) suspectIsRight() bool { p.report = verdict.Report{Culprit: p.report.Suspect}; return p.judge() == nil }` (*ran*: `TestWeek`). Have `heldFor` keep the set of hours in which a replica recorded while it held the skip and a descendant, and excuse under six of them. Until then, quote no 99% that leaves these pages out. | Applied, with the set of hours. The number of excused pages is printed, and still has no bound. |
| `sim.Story.Moved` | Yes, for an older snapshot (point 22) | No. It changes the workload, and more widely than its reason: also where a check follows the save, or the snapshot has all the replica's events. The healthy room that is now refused is in neither the limits nor the known issues. | Take `last` as the last act before the load that is neither an `Inspect` nor a `Save` of another snapshot. Add a test with `sameRecords` of a move from an older snapshot and of a viewer beside a missing run, both `unflushed`. Add the limit: "A replica that takes a new name from an older snapshot, and keeps its old name's origin, has a viewer's records. Its room is refused as `unflushed`." | Applied, with the limit and `TestAMoveFromAnOlderSnapshotHasTheRecordsOfAViewer`. The README lists the refusal too. |
| faultsim's `forkHasSurfaced` | Yes: a real fork must refuse | Nearly. It is narrow, and `checkRefusal` still runs. Nothing demands that a plain read now shows the fork too (point 2). The first read was whole, so the answer may depend on which nodes answer. That lead wasn't tried on real processes. | When it holds, demand for each log `l` in `report.Missing` that `w.checkOwed(l, w.readBack(ctx, src, l), when)` is false. If that fails, the reader has a bug. | Applied, and it fails: [an open bug](bugs/read-misses-a-fork-that-a-verdict-found.md). So the demand is made only with `SPLITPOINT_OPEN_BUGS=1`. |
| truth's `checkSilence` | Yes: it allowed splits across pauses (points 21, 22) | Stricter on pauses and joiners. The `mixesOrigins` case is looser: it allows a refusal that it never demands, with no place, lead or command. | Add `got.Unlisted && len(got.Others) > 0` to that case (*ran*: `TestSpecimens`), and `(want.Culprit == nil \|\| got.Lead != nil)`. Point 21 also wants the place under `missing`: `runsOfStrangers` could list the origin from position 1, and the case should then demand it. | It demands the lead and the command. The place needs a change of the product, and is [an open lead](open-leads.md#checkers-that-excuse-too-much). |
| `TestOpenRoomsWithHabits` | No | No. Of seven rooms, four are specimens and one is still open. Seeds 45000019 and 45000008 are nowhere. | Add `examinePinned(t, pinnedRoom{"listed", "a_fault_in_a_whole_state", 45000019}, pinnedRoom{"skewed", "healthy_lives", 45000008})` (*ran*). | Applied, as `TestPinnedRoomsWithHabits`. |
| truth's `onward`, `goesOn`, `passesForALoadWithout` | Yes, by the rules on lineages and unrecorded state | Each is eased narrowly. No forged report guards `goesOn`. | In `forged_test.go`, demand the rejection of `healed` where the witness has one abandoned heir and one in use. | Added as `TestAnAbandonedHeirHealsNothingWhileAnotherIsInUse`. It fails if `goesOn` passes over the heir in use. |

## Sound

| Test | Was the old one wrong? | As strict? |
| --- | --- | --- |
| Seven tests in `node` that demanded a split across a pause | Yes (point 22) | Yes: reason and lead. Three no longer count the `unheard` places, and could count `Missing`. |
| `TestASplitWaitsForAMemberThatIsBetweenServers`, `TestAnAnswerComesAsSoonAsAMemberHasLoaded` | Yes (point 22) | Yes. `TestAShortRunMissesNoMemberThatWasStillLoading` keeps the silent servers. |
| `TestASplitIsNotTheEarliestWhileACutOff…`, the two `…AcrossAPause…` | Yes: a pause refuses until the vouch | Yes |
| `TestARangeThatEndsInsideALogWaitsForNoRecorder` | No | Stricter |
| `TestASkipThatFewRecordsShowForLongIsNamedAfterASeal` | Yes: with no nodes, steps leave the same records | Stricter: both pasts |
| `TestASweptWholeStateIsHeldAgainstALogThatHasWhollyExpired` | Yes (points 1, 12) | Stricter: drifts too |
| `TestNoEventPrecedesAFirstPositionThatIsGivenByNumber` | Yes: it demanded a healthy replica's blame | Yes. Its open half can't pass while the other half demands blame on the same records, so a fix must change both. |
| `TestAHealerGivesUpNoNode`, `TestAnAdminsWordOnAMoveClearsNoEarlierRestore` | Yes: each demanded its bug | Yes |
| `TestAConnectionThatAProxyClosesProvesNoDisk` | No | Stricter |
| faultsim's `unreadable`, `zonesGivenUp`, `blamesTheTraceless`, `sendRepeats` | Too lenient | Stricter |
| truth's `loadsLastState`, `checkAgainst`, `ofAPage`, `cameLate`, `mayBeDisputed` | Too lenient, or blind to a move that a check follows | Stricter, with forged reports |
| `killed.test.ts`, `TestAWriterThatAFullPipeHeldUpGetsTimeToGoOn` | Slow; a race of its own | The same demands |
| `TestARepeatIsAcknowledgedOnlyOnceTwoNodesHoldIt` (had no note) | A race of its own | The same demands |
| `tools/faultcheck/namespaces.sh` (had no note) | A power cut could leave a disk mounted | Yes |

## Limits

| Limit | May it stay? | What became of it |
| --- | --- | --- |
| A close before the last echo | Yes, and no fix is possible. The nodes know the same in both pasts, and the other server has reached none. The refusal gives both readings. Its test passes. | It stays. |
| A skip in a file with no times | Yes, and no fix is possible. The two files are equal, and points 15 and 24 demand that refusal. Its test passes. | It stays. |
| A running replica lists one that has left | Yes: a server on no roll leaves no fact. Its test has one past. Add the other, with `c` going on at a recorder that was cut off from its start, and compare `allKnown`. | Its test plays both pasts, and compares them. |
| A move with no close (only its test is new) | Yes as twins, though the test never compares them. Add `known[moves] = r.allKnown()` before `old.Close()`, and demand equality (*ran*). But its `agree` is false in one past, and the silent recorder is on the roll, so a refusal is possible (point 21). The README's "A false `agree` over missing records" should name it. | The twins are compared, and it is [an open bug](bugs/agree-over-a-cut-off-move-with-no-close.md). |
