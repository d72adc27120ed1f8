# A peer in its first life was no witness

**Found by** the model that made that change, on real processes.

**How it showed.** A node that was stopped beside a dead peer never got ready, in one of two runs of a script. It came with [one witness at a time](../proving-a-disk.md).

**Cause.** The third node had got ready in its first second, before it had heard all its peers. For that whole life it said that it might not know the past.

**Fix.** A peer that votes is a witness.

**Test.** `TestANodeInItsFirstLifeIsAWitnessHoweverItJoined`, which fails without the fix.

**Cost.** None is known.
