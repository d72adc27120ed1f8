# A lagging peer gets an old skip refused

**Open.** A needless refusal.

**Found by.** A model tester of the last fixes.

**How it shows.** b skips an event that c applies. 20 seconds later a catches up, and b closes. The room is `unflushed`, where d18f8585 names the skip.

**Cause (read).** A regression of c1091f48: `graceLiesBetween` dates the event only by the proof's record of it, which is a's.

**Tried.** No fix was built. Dating the event by its oldest record needs a search of the other logs, and undoing c1091f48 brings back a wrong answer.

**Test.** `TestALaggingPeerHidesNoOldSkip`, expected to fail. It asks for a page while another recorder is silent.
