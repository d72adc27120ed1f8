# A replica that is loading revives an old split, which hides today's

**Found by** [the long day](../the-long-day.md), once in 14,192 answers, and traced by reading and a small room. That answer wasn't kept, so this is the only cause found that fits, and isn't proved to be its.

**How it showed.** A `--live` page in an old room named an `order` split, where the fault was of another kind.

**Cause.** The damaged replica had just moved, so no two running states differed, and the page gave the room's own verdict. A kept answer of another run shows that much. The verdict's `lasting` is the earliest split that isn't proved to have healed. An `order`, `content` or `disputed` split has no wrong side, so both sides counted as its damage, though a resync had replaced one. Its healing then became `null` in two ways:

- The heir had opened its log and recorded nothing, and so "had yet to take a side".
- Some member had no record, or some log had expired whole, and a lost server had once been on the surviving side.

The report was true, with `healed: null`, but it left out the split that was paged for. The day's judge rightly rejects that.

**Fix.** Such a split needs both sides to last. Once restores have replaced all that held one, and every lineage in use is placed, neither of the two doubts counts (`hasLostASide`). A split with a wrong side was already judged so. The judge now says whether it objects to the `lasting` split, and what that claimed.

**Test.** `TestAReplicaThatIsLoadingBringsNoOldSplitBack` in `internal/debug/verdict`. Each way failed without its fix. A leaver on the replaced side still gives `null`.

**Cost.** None measured. A replica that loads an old snapshot of the replaced side brings the split back with its first record.
