# A skip is refused as `earlier` if one of its keys is unknown

Status: fixed

**Found by.** A long run of the project's own `TestLateCaptures`.

**How it showed.** A log opened with a hash, and then skipped an event of two keys. It gave one of those, which stayed unequal. The answer was the refusal `earlier`.

**Cause.** The skipped event is tried on the skipper's values, and one unknown value made all of that replay unknown.

**Fix.** The other side's value stands in for an unknown one, and only the known keys count.

**Test.** `TestASkipIsNamedThoughOneOfItsKeysIsUnknown` in `internal/debug/verdict`, and `TestPinnedLateCaptures/one_fault/36` in `internal/lab/truth`.

**Cost.** None.

**What failed on the way.** Nothing.
