# Rare wrong answers in rooms with habits

**Found by** [the generated campaign](../rooms-with-habits.md), on logs in memory. None was repeated on the programs.

## The ten of the last long run

All ten came again on 42b27d61, and each was shrunk and traced.

| Rooms of 20,420 | How it showed | Cause | Outcome |
| --- | --- | --- | --- |
| 1 | Of a run of skipped events, a later one was named. | `--until REPLICA:POS` had the events that the log names, but not their ancestors, which only other logs give. | Fixed: the bound takes those in. A cut with holes now costs a search of the other logs. Specimen `whole-a_run_of_skipped_events-45000016`. |
| 1 | In a late capture, `behind` listed a replica that had moved. | A late log has no hash or whole cut to bear a `from` out, so the move was linked to a peer. | Fixed: such a log isn't listed, and proves no lasting split. Specimen `late_with_none-heals-45000018`. |
| 2 | `healed: false`, "though all end equal" | The reports were true. The judge lost a replica that moved and then checked once more. | The judge follows it, and so also rejects `healed: true` there. Specimens with the seeds 45000009 and 45000020. |
| 1 | "The split could not be proved again" | | [Its own bug](skip-of-a-whole-state-exits-2.md) |
| 4 | Wrong clocks decided between `agree` and a refusal. | Two hosts' clocks were compared. | [Fixed](viewers-clock-hides-a-missing-run.md) |
| 1 | The same | A clock stepped while a parent was late. | [Open](clock-step-refuses-a-parent-that-follows-a-rollback.md) |

## Fixed earlier

The tests are specimens in `internal/lab/truth/testdata`, unless named. Each failed before its fix.

| How it showed | Fix | Test |
| --- | --- | --- |
| A drift was named that a peer's unflushed record shares, and an order split before an earlier one was flushed. | Drifts, repeats and order splits always wait for the flush. | `in_flight-a_shared_fault_and_another_on_its_key-4`, `TestAnOrderSplitWaitsForTheFlush` |
| `healed: false` past a gap, with equal ends | A side that runs into a gap isn't taken to stay. | Tiny room `gap_restore` 712024120 |
| `healed: false` for an overwritten drift, by a check's own hash | Own hashes that a recorded drift may explain prove nothing lasting. | `whole-after_a_drift-48` and `-106`, `whole-after_a_bad_load-51` |
| `healed: false` among healthy replicas, one of them linked by a guess to a drifter | Such a link carries no difference of own hashes. The other replica's split is still reported. | `whole-after_a_drift-24` |
| A faithful loader was named for its late source's skip. | The backstop refuses if the log that `from` names never fills the hole either. | `late_with_none-after_a_skip_and_then_such_a_change-39` |
| `agree` over a bad opening snapshot that was replaced at once | The backstop compares that one too. Comparing every life's last word refused shared migrations, and was dropped. | `late_with_none-after_a_bad_load-71` |
| A page across a migration got an error. | Last records that differ unexplained are refused as `undecided`. | `by_hashes-each_migrates_in_its_own_time_one_of_them_wrongly-1` |
