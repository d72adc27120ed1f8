# The pass's workers outlived a question

**Found by** the campaign.

**How it showed.** Two rooms ended with goroutines still blocked.

**Cause.** The audit of a leap had panicked, and a panic skipped `Pass.Rest`. The audit was right: of two incidents with the same damage, a new split joined the first in an index whose order changes when a pair is copied or stored.

**Fix.** `Rest` is deferred, and the index keeps the order in which the incidents opened.

**Test.** `TestPinnedNewRooms` has both rooms. Each failed before the change, and with the deferred `Rest` alone.

**Cost and what is left.** None known.
