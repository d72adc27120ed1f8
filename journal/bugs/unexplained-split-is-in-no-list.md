# Replicas that differ where replay can't say why are in no list of `splits`, and nobody is paged

**Found by.** A model tester of the connectors.

**How it showed.** Yjs replicas with other hashes after the same events, and no snapshot to replay from, were in no list.

**Cause.** The listing dropped every difference that it couldn't name. The package took snapshots by bytes alone, so a quiet document outlived them all.

**Fix.** A lasting difference with no split to name puts its room in the `failing` list, with a gauge and a Prometheus rule that pages. It doesn't fail the health check. A room that its nodes have failed for 30 s is listed too. The package takes a snapshot once the last is an hour old.

**Test.** `internal/debug/verdict/listing_test.go`, `TestADifferenceThatNoReplayCanExplainIsListed`; `internal/debug/sweep/faults_test.go`, `TestRoomsWithNoVerdictAreListedButSpoilNoHealth`; `integrations/yjs/test/documents.test.ts`, "a document that is seldom edited...". It failed without the fix, and the find's script now passes.

**Cost.** A document that is edited every hour logs a snapshot every hour, and an idle one keeps one in memory. The webhook isn't called for such rooms, since its body names a split.

**What failed on the way.** Nothing.
