# `bisect` agrees while a split waits in the buffer of the program that writes to `record`

Status: fixed for a writer that never flushes. [The rest has no fix, and is a limit](#why-the-rest-has-no-fix).

**Found by:** a model tester who reproduced the project's known limits

**How it showed:** A Python server with default buffering went idle with ten lines unwritten, and the room agreed with that replica `behind`.

**Cause:** `record` vouches once its pipe is empty at a line's end.

**Why it stays:** Two pasts give `record` the same bytes at the same times. In one, b has applied ten more events, wrongly, and holds their lines. In the other, b never received them. The first needs a refusal, and the second needs `agree` with b behind. Only the writer can tell them apart, by flushing or by a new kind of line that every idle writer would have to send, without which all existing writers' rooms would be refused.

**Two pasts:** `TestRecordCannotTellWhatItsWriterBuffers` in `internal/cli`.

**The ruling.** An answer covers the logs to the ends that it names. `TestAnAgreementEndsWhereAWritersBufferBegins` in `internal/cli` plays both pasts through a live `record`. The heading "late, or a message was lost" was untrue in one of them, so it has a third cause: "not logged yet".

## The later fix

**Cause.** `record` vouched for any empty pipe.

**Fix.** A vouch says if its writer is idle and has never flushed a short line. Such a log is `unflushed` while it lacks a peer's event. Withholding the whole vouch failed two acceptance tests, which write one batch.

**Test.** `TestALogThatIsBehindItsPeersMayBeInItsWritersBuffer`.

**Cost.** Refusals for idle batch writers that are behind. A writer that flushes once and then buffers is still believed.

**On the way.** The test failed 2 times in 20: a node told of the buffer only if it had had an echo itself, while the reader's vouch could come from another node. Each node now tells what it last heard.

**What is left** is a limit. `TestAnAgreementEndsWhereAWritersBufferBegins` demands first lines that are true in both pasts. It replaces an expected failure that no program could pass.

**A second attempt.** Believing an idle writer only if its last write ended in an empty line is the one rule that covers this. Built so, four of 31 testers' scripts failed: a skip on an idle writer that flushes each line was no longer named, listed or posted. That is worse, so it wasn't kept.

## Why the rest has no fix

Replica b's writer flushes its first line, and then writes nothing to the pipe, which stays open.

| Past | The answer that is promised |
| --- | --- |
| b applied the next event wrongly, and its line is in the buffer. | A refusal |
| b never got that event. Its writer flushes each line, as eaa506e6's manual asks. | `agree`, with b `behind` |

`record` reads the same bytes at the same times in both, and the nodes get the same messages. So whatever our programs kept, they would give one answer to both, and break one promise. The buffer is in another process's memory. Refusing both would break every program that follows the released manual, to protect one that doesn't. Only the writer can tell the pasts apart, and [one that answers questions](../../docs/recording.md#a-host-that-answers) does.
