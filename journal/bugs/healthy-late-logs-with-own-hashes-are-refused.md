# Healthy late logs with own hashes were refused

**Found by** a model tester of this round's fixes.

**How it showed.** Capture began while an event was in flight. The first own hashes rightly differed, and the room was `undecided`.

**Cause.** The backstop took the events that a late log had logged for all that it held.

**Fix.** It compares own hashes from before a log's first cut only if those cuts add the same events.

**Test.** `TestLateLogsThatBeganWithAnEventInFlightAgree`. It fails without the fix. The tester's script passes.

**Cost and what is left.** A range that ends before both first cuts is compared as before.
