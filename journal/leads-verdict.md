# Leads on verdicts

| Lead | Outcome |
| --- | --- |
| Replay of whole states ignores `threw` | Run: it does. Taking such a replay for unknown was undone, since a later event was then named as the earliest. |
| A whole state with only a check gets `agree`, or exit 2 | Run, and [fixed](bugs/idle-whole-state-is-never-compared.md). |
| One whole hash beside an expired live log gets `agree` | Run, and [fixed](bugs/whole-hash-beside-an-expired-log-agrees.md). |
| A set in two orders refuses a healthy room | Run, and [fixed](bugs/two-texts-of-one-state-refuse-a-healthy-room.md). The tester's script is still refused, since its reducer gives the two orders two hashes. |
| A child from before capture is named as skipped | Run, and [fixed](bugs/stored-start-passes-for-a-skip-or-a-drift.md) for automatic positions. |
| Two hashes agree over a skip | Run in one room. It is named if it has a descendant. With none the replica is only behind, and the page agrees. |
| A rejection convicts a record that lists no key | Not reproduced with two replicas: `TestARejectionConvictsNoRecordThatListsNoKey`. |
| `state` prints wrong hidden fields after an ignored repeat | Run, and [fixed](bugs/state-applies-an-ignored-repeat-to-hidden-fields.md). |
| `writesAnyKey` lets `--check-fix` pass a wrong fix | Only read. A fix that wrongly writes every key answers each request as one does that takes its keys from the request, like the guide's. The manual says so. |
| A tester's generator gets `agree` over planted faults | Run on 5,683 of its rooms. Thirteen agreed over two unequal records at one cut, and eight were read. In six the fault came before any peer had loaded that state. In two a resync supplied a missing event, which counts as a late parent. One other room [blamed a faithful loader](bugs/load-of-a-peers-drift-passes-for-a-bad-rollback.md), which is fixed. |
| `--until` at a late log's check gets `agree` | Run in those rooms, at a record that another contradicts. Four late rooms agreed. Three were read. In two the fault came before the peer's load. In one the check claimed an event that its log lacks. A bound's cut leaves that out, and in a plain room `--since` just after the check names the skip. |
| An export made without the reducer names another culprit | Not reproduced in 1,417 of those rooms. |
| `history` flags a healthy event | Not reproduced in the healthy rooms of 3,000 seeds. Those showed [four wrong answers of the other readers](bugs/readers-take-a-logs-start-for-a-difference.md), which are fixed. |
| `replay` exits 2 after a whole state's restore with no `state` and no `from` | Run: it did in one of those rooms, whose other logs had begun late. It says that no snapshot leads there, and prints no wrong hash. Not changed. |
| Whole states go uncompared past retention, once swept | Run, and [fixed](bugs/idle-whole-room-is-refused-once-a-log-expires.md) for a live log with no record left. Not tried beside a late log. |
| A reducer that rejects an unknown event sides with a replica that ignored it | Only read. It is the limit on a reducer that sides with the wrong replica. |

The other leads on verdicts in [open leads](open-leads.md) weren't tried.

## Costs that testers then showed, and that are open

- An old skip in a quiet, unswept log is refused after a seal, unless five records follow it.
