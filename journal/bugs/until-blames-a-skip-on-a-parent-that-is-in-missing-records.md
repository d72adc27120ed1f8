# `--until` blames a skip, though the parent lies in missing records

Status: fixed

**Found by.** A model tester of clients' histories.

**How it showed.** A healthy replica was named for a skip while its record of the late parent was unflushed, or in a gap. A refusal's lead had the same skip.

**Cause.** What the saved records never apply was taken for never applied.

**Fix.** Before a skip is named for a range that ends early, the log is followed to its end. A live one is flushed. A gap refuses unless a later check still lacks the event, and so does a silent end (`scope/late.go`).

**Test.** `TestBounds` in `internal/cli`, "a late parent in missing records".

**Cost.** A real skip before a gap or a silent end is refused, by `--until`, and gives no lead. It was by two hashes too: see [the bug that this caused](later-kill-refuses-a-page-over-a-skip.md). A bounded query waits for a flush if a live log has a hole.
