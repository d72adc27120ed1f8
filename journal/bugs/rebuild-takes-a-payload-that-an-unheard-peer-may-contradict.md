# `rebuild` takes a payload that an unheard peer may contradict

**Found by** a model tester of the readers, as a lead.

**How it showed.** A replica had garbled a payload, and its sound peers were silent from before that event. `rebuild` printed the garbled state, and exited 0. Once their records came it refused. A live peer that was only behind did the same.

**Cause.** "No other log has another payload" was said across those logs' unknown ends, and only the named replica was flushed.

**Fix.** Live peers are flushed too. If no other replica has saved some event, and a silent peer lacks it, the refusal is `unflushed`. A log that may be the replica's own former name is no peer, unless it is still a member.

**Test.** `TestARebuildTakesNoPayloadThatAnUnheardPeerMayContradict` in `internal/cli`, which failed without the fix. `TestRebuild` demanded an answer beside the only peer's silence. It now demands that beside a third replica, and the refusal without.

**Cost.** One more flush. Of 956 questions in generated rooms with losses, 568 are answered, down from 593. A seal ends the refusal. With nothing lost it is 1,038 of 1,052, as before.

**What is left.** An event that no other replica has applied yet, or that only a sealed one had, has no second record, and is taken as it is.
