# `diff` trusted a cascade that had found no key

**Found by** a model tester of this round's fixes.

**How it showed.** A replica deleted the only card, and then got a concurrent `clear`, whose record listed no key. At a cut without the delete, `state` printed the card, and `diff` said that two healthy replicas differ.

**Cause.** An event is tried beside the keys that the cut has changed, in case it searches the state. One with no keys was exempt.

**Fix.** It is tried like any other, and both commands refuse.

**Test.** `TestASearchThatListedNoKeyGivesNoDifference`, seen to fail without the fix. The tester's script passes.
