# A named pair got a later culprit beside a cut-off server

**Status: fixed.** Found by the fault simulation, in one of 5,700 new schedules. It needed none of that schedule's faults.

**How it showed.** Replica c misapplies o:2, and b misapplies o:3. Then a and b move to a server that is cut off, and a comes back with a snapshot that has no `from`. Asked about a and b, `bisect` named o:3 on b. Once the server was back, it named o:2 on c. The whole room got o:2 both times.

**Cause.** Missing records were taken to bear on a split only if their log lacked its ancestors. But a question about some replicas takes in all that their snapshots go back to. So a record that makes or loads a snapshot can bring in a log that was left out, with a split of any age. Four rooms made from that cause all got the later culprit:

| What the cut hides | The rule that passed over it |
| --- | --- |
| a loads c's state after its log's end | Only a replica that was behind could precede the culprit. |
| It does so in a pause between two runs | The pause came after the culprit. |
| a loads a snapshot of a newcomer that had loaded c's | Only a page asked whether a recorder had vouched since such a load. |
| a loads a snapshot of what c has yet to send | c's log already had the culprit's ancestors. |

**Fix.** `silence/orphans.go` has one rule for pages and named replicas. It replaces `noteHiders` in `facts`, and `traceSources`, `afterSources` and the old `traceMakers`. A missing maker of a snapshot bears on any split that is called the earliest. So does a silent recorder's run of a named replica, while the question leaves another out.

**Test.** `TestANamedPairIsRefusedWhileItMayGoBackToAReplicaThatIsLeftOut` in `internal/capture/node`, whose four cases fail without the fix. `TestANamedPairKeepsItsCulpritOnceAServerIsBack` in `internal/lab/faultsim` has the seed.

**Cost.** The fault simulation's outings ask 2,400 questions in 1,200 rooms, all beside a cut-off server with no registry. Refusals rose from 1,555 to 1,648, all of them over splits. Such a refusal keeps the split as its suspect, and says to ask about the whole room. `sameanswers` shows two refusals with other words, and no other change in 7,444 answers.

```sh
go test ./internal/lab/faultsim -run 'TestSchedules$' -v -only-again -first 370000001 -schedules 1200
```

A small fleet with no registry, once for each version, gave no wrong answer. Its pages aren't the same from run to run, and these leave out the young skips.

| Pages refused | Before | After |
| --- | --- | --- |
| Two hashes | 10 of 180 | 10 of 178 |
| `--live` | 7 of 180 | 5 of 178 |
| No hashes | 129 of 180 | 123 of 178 |

```sh
splitpoint-lab bench fleet --duration 90s --rooms 400 --servers 30 --rate 1200 --pages 200 --healthy 100 --sick 2
```

The default fleet overloaded its four shared cores with both versions, and showed nothing.

**Not tried.** A second pass with the logs that are left out could show that they have no earlier split, and spare most of those refusals. That is the whole room's question, which the user can ask.

**Residue.** A run that is lost at a seal or written off may also have loaded such a snapshot. At first it refused only if its log lacked the culprit's ancestors, since that refusal would never end. So the pair [could get the later culprit](named-pair-gets-a-later-culprit-beside-a-lost-run.md).
