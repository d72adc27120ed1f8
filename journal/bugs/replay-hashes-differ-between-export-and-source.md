# `replay` printed other hashes once a log's start was gone

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** After a check that showed a drift, the cluster's replay kept its own hash and the export's took the check's.

**Cause.** Any log whose start had expired passed for one that began in a running room, whose first check supplies the keys that its hash lacks. Checks before `--since` weren't seen either.

**Fix.** A log that lacks no event didn't begin late. One that does is searched for an earlier check or restore. If there is none and its start is gone, `replay` stops there and refuses as `expired`.

**Test.** `TestReplayGivesTheSameHashesWithoutALogsStart` in `internal/cli`. The find's script passes.

**Cost.** That refusal, and a scan of the log before `--since` in such a case.

**What failed on the way.** Nothing.
