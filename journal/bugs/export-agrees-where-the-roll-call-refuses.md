# An export agreed where its source refused for an unheard recorder

**Found by.** A model tester of the fixes to logs.

**How it showed.** A replica had moved to a server that was cut off, and split there. The cluster refused as `unflushed`, and the room's export said `agree`.

**Cause.** Only `bisect` called the roll of recorders, and a file had no answer to it.

**Fix.** `export` calls the roll before it takes its head. The file keeps the answer, and gives it to each verdict that asks.

**Test.** `internal/cli/overtaken_test.go`, `TestAnExportKeepsWordOfARecorderThatIsUnheard`. It failed without the fix, and the find's script now passes.

**Cost.** An export waits about 10 seconds longer while a recorder is silent.

**What failed on the way.** Nothing.
