# A run that was still being sent was refused as a gap

Status: fixed

**Found by** `bench day --overload`, which refused one healthy room of 60 as `gap` and read nothing back.

**How it showed.** A replica moved from a server that was behind, and its next run was saved first. `bisect` called the unknown end of the first run a `gap`, though its recorder was alive and had the records. If the room's other logs were current, it didn't even wait. The runbook answers a gap with a seal.

Less often, a question spent its ten seconds on one recorder, and a member was listed meanwhile. That one had no log yet, which was a `gap` too.

**No record was lost.** These are single runs on four shared cores, with the three nodes on one:

| | Shed | Refused as `gap` | Read back | Logs lost or changed |
| --- | --- | --- | --- | --- |
| Before: `--scale 0.035 --duration 80s --pages 2` | None | 27, of which one for a new member | 7,050,938 | 0 |
| After: `--scale 0.025 --duration 70s --pages 0.7`, with busy loops on the nodes' core | Up to 35% | 0 | 5,426,213 | 0 |

The loads differ, so the tests show the fix, and these only that nothing is lost. The first two refusals weren't kept, so that they had this cause is inferred.

**Cause.** A head said that a recorder lives only if it had vouched for the room, which one that is behind has not. So a reader couldn't tell it from a dead one, whose gap is worth no wait.

**Fix.** Nodes say which recorders of earlier open runs are calling, and a head marks their gaps as coming. A verdict waits for those recorders, which also promotes the room. If that isn't enough the refusal is `unflushed`, as it is for a member that nobody listed when the question began. The gap of a dead recorder stays one, and so does that of a run which is saved and still open.

**Not changed.** Other commands and exports show the gap until the end comes.

**Test.** `TestARunsEndThatIsOnItsWayIsNoGap` and `TestAMemberThatIsListedDuringTheQuestionIsNoGap` in `internal/capture/node`.
