# A recorder that is killed after a page has the page refused, if it is about a skip

Status: fixed

**Found by.** `TestWeek`, in one CI run of about three.

**How it showed.** `bisect --hash --hash` refused as `unflushed`: "only those can say whether it skipped event … or applied it late". The contract says that later records can't refuse a page.

**Cause.** The [fix for `--until`](until-blames-a-skip-on-a-parent-that-is-in-missing-records.md) was applied to pages too.

**Fix.** A page names the skip, with a note of what is missing and what is assumed. It looks past a gap for a record of the parent first (`scope.AppliesPastGaps`).

**Test.** `TestLaterRecordsDoNotRefuseAPageOverASkip` in `internal/cli`. The judge of real states no longer accepts the refusal (`restsOnGap` is gone), and knows no record that lies in a gap.

**Cost.** If the parent did come, in records that are lost, the replica is [named for a skip](page-calls-a-lost-late-parent-skipped.md). The event is still the one by which the two states differ.

**What failed on the way.** Answering "b lacks the event" is true of both pasts, but exits 0 over a real skip.
