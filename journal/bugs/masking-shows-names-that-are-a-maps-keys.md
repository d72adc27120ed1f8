# `--mask-values` shows users' names that are a map's keys

**Found by:** a model tester of pages

**How it shows:** In `seats.alice_smith` the name is in clear, in values and in paths, though it is masked as a payload's value.

**Cause:** A field's name shows if it looks like a programmer's, and no pattern tells that from a user's name.

**Fix:** A name is masked unless the answer proves it to be a record's, and nowhere has it as a text. An object is a record if its values are of two kinds, null aside, or if it names an operation. Shapes of paths and payloads go by the same names, so a row of the list, which has no values, keeps only its key and its operation.

**What was weighed:** Masking only a name that is also a text misses most, since a `diff` has no payload. Masking every name leaves no paths to read.

**What is left:** A map whose values are of several kinds, or that has a user called `type`, [looks like a record](masking-shows-the-keys-of-a-map-with-mixed-values.md). Nothing that is recorded tells those apart.

**Test:** `TestMaskingHidesNamesThatAreAMapsKeys`, `TestANameShowsOnlyIfTheAnswerProvesItARecords` and `TestARowsShapesKeepOnlyTheirOperationsAndKeys` in `internal/debug/serve`. The first was expected to fail until now. The script passes.

**Cost:** Under `--mask-values`, a record whose values are all of one kind, such as `{"x":1,"y":2}`, loses its names too. An answer is walked twice.
