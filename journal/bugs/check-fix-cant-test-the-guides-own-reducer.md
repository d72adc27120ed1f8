# `--check-fix` couldn't test the guide's own reducer

**Found by** a model tester of this round's fixes.

**How it showed.** It exited 2 for the right reducer once the room had a second key.

**Cause.** That reducer writes each key in its request, so it answered otherwise beside the case's other keys.

**Fix.** A reducer that writes even an absent key which no event names is held only to the event's own keys. The guide's example also vouches for its keys now.

**Test.** `TestAFixMayTakeItsKeysFromTheRequest` fails without the change. The tester's script, which has the old example, passes.

**Cost and what is left.** One that takes only the first key of its request must still answer `"confined":true`.
