# A file from `export --since`, asked about two replicas, agreed where its source didn't

**Found by** the property test of exports, on new seeds.

**How it showed.** In 2 of 2,000 rooms. One source named a skip, and the other refused as `earlier`.

**Cause.** The file's start was checked by the whole room's splits, and a third replica had shown that skip. In the other room a named replica had left before the other's first record in the file, and nothing was compared.

**Fix.** The start goes back until the same pairs show each split. A named replica that is out of use and has no match with another gets no `agree`, which also holds past retention.

**Test.** `TestAnExportAnswersForAnyTwoReplicas` in `internal/cli`, seeds 100857 and 101845.

**Cost.** Some files begin earlier.

**What failed on the way.** Nothing.
