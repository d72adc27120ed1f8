# `serve` turned away most of a storm of questions

Status: fixed

**Found by** a model tester of stress.

**How it showed.** Of 200 questions at once, 40 were answered and 160 got 503. Repeats of one slow question got a small one turned away.

**Cause.** Four requests could wait for each of eight turns, and each repeat took a place of its own.

**Fix.** Now 64 may wait for each turn. Repeats of a question take one turn at a time, and all that wait share the next reading. None joins a reading that has begun, since a live room's answer would then be older than its question.

**Test.** `TestAStormOfQuestionsIsAnsweredAndRepeatsHoldUpNoOther`, which fails with the old turns.

**Not done.** Different slow questions about one room can still take all the turns. Others then wait, and aren't turned away.
