# Hashing a Yjs document after every event

Yjs can't be split by key and has no content hash. The debugger needs a hash after every event that is equal on replicas that hold the same events, and that the reducer can recompute from a snapshot. Figures are from a shared machine, on Node 20.

## Which hash

Times are for the `friendsforever` text near its end, about 21,000 characters. "Healthy rooms" are 200 seeded rooms of three replicas and 200 concurrent edits each, where one replica has garbage collection off.

| Hash | Cost an event | Sees tombstones | Healthy rooms that differ |
| --- | --- | --- | --- |
| The visible content | 0.08 ms, growing with the document | No | 0 |
| The saved bytes | 0.43 ms, growing with the document | Yes | 0 with one GC setting, 200 with two |
| A sum of terms, kept up from transactions (chosen) | Follows the transaction; 7 ms from scratch | Yes | 0 |

With the sum, recording `friendsforever` on two replicas took 0.05 ms a line in all: Yjs's own work, the hash, the snapshots and the JSON. On a document this small the saved bytes would have done. The sum was chosen because its cost doesn't grow, and because a server with GC off can be compared with a client that has it on.

Tombstones have no terms. The ids below each client's clock that aren't live are exactly the tombstones, so a term for each clock covers them. A term that held a tombstone's place would go stale, because GC turns the children of a deleted type into placeless structs without listing them in any delete set.

## The cost that mattered was the load

The first terms were SHA-256 cut to 128 bits and summed as big integers: 37 ms from scratch, and 0.19 ms a recorded line. That looked harmless, since the reducer keeps its last document and a replay "mostly goes on from the last answer". It doesn't. The debugger examines many windows at once over a pool of reducer processes, and in 3,000 logged requests not one continued from the answer before it. A cache of 16 documents would have served about one in eight. So every replay paid for a hash from scratch, against 1.2 ms for Yjs to load the document, and the end-to-end tests took 168 s with the whole trace.

Terms are now 52-bit numbers from integer mixing, with SHA-256 only for keys and values that aren't text. The hash guards against accidents, not attackers, so that is enough. Recording the whole trace and getting its verdict then took 81 s, on a machine at twice its capacity. What remains is the protocol: the whole document crosses a pipe twice for each event. Sending a run of events with one state would remove that.

## A mismatch that was real

The first run found 23 of the 200 "healthy" rooms with different hashes, and the hash was the suspect. But the visible text differed in 33: the generator edited at indexes inside an emoji, and Yjs then left `U+FFFD` on one replica and the emoji on another. With no surrogate pairs in the generator, all three measures fell to zero.

Ten of those rooms had equal running hashes and different hashes from scratch, since Yjs had rewritten text that no transaction listed. That is why each snapshot recomputes the hash: a change behind the library's back then shows as `drift`.

## Where an event ends

One event for each Yjs transaction doesn't work. Observers, and Yjs's own cleanup of format marks, run their transactions before the first one's `update` is emitted, so the document at that moment already holds later changes. A remote event is therefore hashed inside its transaction, and everything else up to `afterAllTransactions` is one local event. The reducer marks its transactions as local, so that it doesn't repeat the cleanup.

## Snapshots

A snapshot is taken once the lines since the last one outweigh it. On `friendsforever` that gave 481 snapshots in 52,156 lines, or 46% of the bytes, so a replay starts about 50 events back on average.

## Three ways to agree on documents that differ

**Updates with no envelope.** Each replica logged a peer's update as an event of its own, so no two ever held the same events, and nothing was compared. We looked for ids that
all replicas would derive alike, and on paper found none:

| Id | Why not |
| --- | --- |
| Yjs's client and clock | Deletions have none, and a 100 KB sync would be 100,000 events with a hash each. |
| A digest of the update | A sync merges many updates and drops what was deleted, so replicas get different ones. |
| A digest of the state vector and the deletions | It names states and not events, so it could tell that replicas differ but not where. |

So such an update is an event only if `isClient` says that its writer isn't recorded, and otherwise leaves a gap. At first only an update that changed something did.
But Yjs ignores a peer's edit whose id is taken, which is the commonest real split, so now any such transaction counts.

A client that moves to a server that is behind sends updates which Yjs holds as pending. They would take effect inside the next event from a peer, and that healthy
event would be `misapplied`. They are set aside for each event and snapshot, and tried again afterwards as the client's.

**Subdocuments.** Carrying their updates in the parent's envelope would load on every replica what the application meant to load lazily. They are rooms of their own, and one that isn't leaves a gap in its parent.

**Lossy values.** The hash covered a value's encoding, which is the same for a `Date` and the `{}` that others get. Throwing would break an edit that Yjs allows, and a gap would hide a real split. So a term now also
covers what the encoding loses, which is nothing for other values: their hashes, and old recordings, are unchanged. The writer's hash then differs from the reducer's, and the verdict names the very event.

## Stopping, and large documents

`record` reads on for 3 s after a signal, and a server that stores its documents for longer lost its `end` lines. Starting `record` in a process group of its own would cure `kill -TERM -PGID` but not
systemd, which signals the whole control group. So the package gives it `--stop-grace`.

A snapshot is an aid to replay and not history, so one that is too large for a line, or for the backlog, is left out. A line that is dropped is followed by a short `check`, because a log that merely stops reads as one that is behind.

A stored snapshot's `place` is a field of its own. Yjs ignores bytes after an update, so it could have ridden along with no change to anyone's table, but nothing promises that.
