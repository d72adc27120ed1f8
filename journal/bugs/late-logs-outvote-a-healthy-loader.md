# Late logs outvoted a healthy replica that opened with a restore

**Found by** a model tester of the verdict.

**How it showed.** Capture began with events in flight, and only one of three healthy replicas logged a restore. All gave own hashes. `bisect` named a `drift` on that one.

**Cause.** The restore was linked to a late log that seemed to have the same events, though it also had one from before its first record. The own hashes were taken to have been equal at that link, and the gate doubted only those held against a log's very start.

**Fix.** A new premise, `unnamedSourceBeganEmpty`: own hashes that have never been equal since an unnamed link, placed before the source's first check, get the doubts of any drift from an empty start. This room is refused as `earlier`.

**Test.** `TestOwnHashesOfLateLogsConvictNoReplicaThatOpensWithARestore`, which failed before. The tester's script passes.

**Cost.** Unrecorded state that such a load really spoils is only a suspect, unless the restore has `from` or the source an opening restore.
