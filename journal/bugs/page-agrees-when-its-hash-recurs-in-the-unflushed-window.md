# Page agrees when its hash recurs in the unflushed window

**Found by** a model tester of the cluster under load.

**How it showed.** A page about a stale load got `agree`, since its hash also lay earlier in the log.

**Cause.** Only what was missing right after the found place could refuse.

**Fix.** Before two hashes are called behind, any gap, seal, silent tail or unheard run of their logs that could hold a nearer place refuses.

**Test.** `TestAHashIsNotBehindIfItsNextRecordIsMissing`, which fails without the fix. The tester's script passes.

**Cost.** With no `--around`, anything missing after either state refuses such a page. See [the rule](../missing-runs.md).
