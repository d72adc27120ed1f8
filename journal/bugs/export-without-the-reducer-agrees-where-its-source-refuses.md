# An export that lacked the reducer agreed where its source refused

Status: fixed

**Found by** a model tester of the connectors, once, in a Yjs room. A model developer repeated it on generated rooms with a reducer command: 2 of about 680 exports of whole states, and 4 of 224 with two busy keys.

**How it showed.** `bisect --since` refused as `earlier`, and on the file from `export --since` it agreed. In one room a skip still had the replicas apart.

**Cause.** An export moves its logs' starts back until the file shows its source's splits. It looks with the program's own reducer, and a split that only the replicas' reducer shows was in neither view. The file then began inside that stretch, which is blind.

**Fix.** If the reducer doesn't reproduce the file's first events, the starts also go back until each key has had a match on all lineages before the bound (`verdict/survey_matches.go`).

**Test.** `TestAnExportNeedsNoReducer` in `internal/cli`. The same generator then gave no false `agree` in 1,431 exports.

**Cost.** Such a file is larger. If a whole state never matches, it holds all that is retained. A key needs no match once it has had 256 writes, since a busy one may never have one.

**What failed on the way.** Nothing. One of those 1,431 files named another real skip than its source: one that lies across the bound, beside a resync.
