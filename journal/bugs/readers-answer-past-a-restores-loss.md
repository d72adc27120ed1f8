# `rebuild` and `diff` answered past what a restore of all nodes had lost

**Found by:** a model tester of backups and exports

**How it showed:** `rebuild` printed an old or a damaged state, and `diff` said that no key differs, beside a note.

**Cause:** Only `bisect`, `verify` and `replicas` took a written-off place for a gap.

**Fix:** `compare`, `verify`, `diff`, `state` and `rebuild` take what is missing from `verdict.Cover`, which is a verdict's own flush, measure and roll call with no pass. `inspect.ListAll` is gone. See [one gate for the readers](../one-gate-for-the-readers.md). `cat`, `replay`, `history` and `show` count such a place in their range as missing too.

**Test:** `TestNoReaderAnswersPastWhatARestoreOfAllNodesMayHaveLost` in `internal/capture/node`.

**Cost:** Those exit 3 there, until `admin confirm --nothing-lost`.
