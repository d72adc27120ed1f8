# A bounded export can answer where its source refuses

Status: fixed

**Found by** the property tests of exports, in 4 of 1,000 generated rooms, and `many_faults.py`.

**How it showed.** Three files from `export --since` agreed where their sources refused as `earlier`. A file from `export --until` named a split where its source refused for a gap before `--since`.

| Seed | What is known |
| --- | --- |
| 250215 | A named pair. It fails on d583ae0 too. |
| 250560 | The export lacked the reducer. The older split, of kind `content`, lies across a restore, and has healed by the end. |
| 250635 | Whole states. The complete room agrees on that range, so the source's refusal is needless. It passes on d583ae0. |
| 250568 | The gap. It fails on d583ae0 too. |

**Cause.** The first three were not traced. In the script's room, a restore past `--until` is what keeps the source from proving the gap older than `--since`. The file ends before that restore, and names a real split.

**Fix.** A file notes that its source had an older split not seen to be over, or that the reducer didn't fit. It then refuses as `earlier` where it would agree, or say that all has healed. In 250568 the source read a restore past `--until`, and no longer does.

**Test.** `TestAnExportAnswersForAnyTwoReplicas`, `TestAnExportNeedsNoReducer` and `TestAFileThatMayLackAnOlderSplitDoesNotSayThatAllHasHealed` in `internal/cli`.

**Cost.** Such a file also refuses a pair that the older split never touched. See [the entry](../what-an-export-may-say.md).
