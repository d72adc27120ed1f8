# Rare wrong answers in rooms with habits

**Found by** [the generated campaign](../rooms-with-habits.md), on logs in memory. None was repeated on the programs.

## Open

These came in the last long run, and weren't traced for lack of time. `TestOpenRoomsWithHabits` has seeds for each.

| Rooms of 20,420 | How it shows |
| --- | --- |
| 2 | `healed: false`, though all replicas end equal: a drift on a board, and an order split |
| 1 | Of a run of skipped events, one is named that isn't the earliest. |
| 1 | In a late capture, `behind` lists a replica that has moved. |
| 1 | A room of whole states gets an error, "the split could not be proved again". |
| 5 | Wrong clocks turn an answer into a refusal. |

## Fixed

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
