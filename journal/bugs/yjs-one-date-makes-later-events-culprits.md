# Yjs: after one `Date`, innocent later events are named as `misapplied`

**Found by.** A model tester of the connectors.

**How it showed.** After one `Date`, the first event after each of the writer's snapshots was named as `misapplied`.

**Cause.** The hash covers what the encoding loses, so those snapshots weren't the state that their hash named, and replay took them on trust.

**Fix.** The package loads each snapshot once, and leaves it out unless it gives the present hash. For stored logs and other libraries, the judge convicts no record on the reducer's word alone from a snapshot that no replay has borne out (`Replayer.Doubts`).

**Test.** `integrations/yjs/test/documents.test.ts`, "every snapshot loads to the hash that its line gives", and `TestASnapshotThatNoReplayBearsOutConvictsNoEvent` in `internal/debug/verdict`. It failed without the fix, and the find's script now passes.

**Cost.** A snapshot takes a load and a second hash on the host's thread. A second, unwitnessed fault that falls on the very record after such a snapshot isn't named: a lossy snapshot and a right event leave the same records.

**What failed on the way.** Listing the lossy kinds of value, as first tried, misses half a surrogate pair in a text or a key.
