# `bisect` agreed over a killed recorder's spool, though it had said that it was behind there

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** Two of a closed room's homes were down, of six nodes. A server loaded the room and split it, told the other four for 12 s that this partition was behind, and was killed. Once the homes were back `bisect` agreed.

**Cause.** [A killed recorder isn't waited for](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md), on the ground that one in touch with the nodes has no old run that they don't know. But an opening needs most of its room's homes.

**Fix.** A node doesn't witness the kill of a recorder that has been behind in some partition for over 10 s, unless an opening of its has come there within that time. It then counts as cut off, which the stored roll already says. A `record` that only waits for its input isn't behind.

**Test.** `TestAKilledRecorderThatCouldNotOpenALogIsWaitedFor` and `TestARecorderWhoseOpeningHasComeThroughIsKilledLikeAnyOther` in `internal/capture/node`.

**Cost.** After such a kill, as in an overload, all closed rooms are refused until the spool is sent or `seal` has run.

**What failed on the way.** On paper: to refuse only that partition, which the nodes' restart would forget; and to store the claim of an opening that can't go ahead, which would fix its epoch before the log's later runs are known. At first such a node ruled a kill out, but an opening may pass one node by.
