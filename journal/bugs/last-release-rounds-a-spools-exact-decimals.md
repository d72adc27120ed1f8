# A recorder of v0.6 rounded the exact decimals in a newer one's spool

Status: fixed

**Found by** a model's review of what v0.7 stores anew.

**How it showed.** A Go program with `Options.ExactDecimals` left records in its spool, and a recorder of v0.6 sent them, as after a rollback. `0.10000000000000001` was saved as `0.1`, in a record whose mark says that nothing was rounded. So it differs from its peers' records.

**Cause.** The Go library spools values as they are given, and their sender makes them canonical. v0.6 doesn't know the mark. `splitpoint record` spools canonical entries, and wasn't affected.

**Fix.** With that option an entry is made canonical before the spool, and flagged so. Every release sends such an entry as it is.

**Test.** `TestTheLastReleaseSendsASpoolsExactDecimalsUnrounded` in `internal/lab/upgrade`, seen to fail without the fix.

**Cost.** With that option, `Append` parses its values on the caller's goroutine, and allocates. That wasn't timed. Other recorders are unchanged.
