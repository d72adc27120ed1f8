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
| `state` prints wrong hidden fields after an ignored repeat | Only read, and still open. The hash is the same whether the replica ignored the repeat or applied it, and replay takes it as applied. |
| `writesAnyKey` lets `--check-fix` pass a wrong fix | Only read, and still open. It takes a fix that writes every key that it is given, as the guide's own reducer does. |

The other leads on verdicts in [open leads](open-leads.md) weren't tried.

## Costs that testers then showed, and that are open

- With automatic positions and no opening restore, the writer's clock decides whether a skip that no value shows is named.
- An old skip in a quiet, unswept log is refused after a seal, unless five records follow it.
- An idle room of whole states with no opening restores is refused once one live log has expired.
- Crossing whole states are refused once one side's snapshot has expired, though a peer has one with that hash.
