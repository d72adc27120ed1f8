# `export --since` left out a whole state's last snapshot

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** The file called a `misapplied` event `disputed`, and `replay` failed on it.

**Cause.** The export went back only until a survey showed the same splits. It surveys with whatever reducer it has, which replayed neither view.

**Fix.** Each log goes back to the snapshot from which its first record's state is worked out, as in a case.

**Test.** `TestAnExportOfWholeStatesKeepsTheirLastSnapshot` in `internal/cli`. The find's script passes.

**Cost.** The file also holds the records since that snapshot.

**What failed on the way.** Asking this of logs with keys too kept them whole, since they have no snapshot.
