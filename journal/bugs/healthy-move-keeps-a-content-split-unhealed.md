# A healthy move kept a content split unhealed

**Found by** a model tester of answers.

**How it showed.** A healthy replica moved with no `from`, and the key was then overwritten everywhere. The split stayed `healed: false`.

**Cause.** The proof for `content` and `disputed` counted a log that may have moved as in use.

**Fix.** No proof that a split lasts counts such a log. The proof by a snapshot's value had the same mistake.

**Test.** `TestAHealthyMoveKeepsNoContentSplitUnhealed`. It fails without the change. The tester's script passes.

**Cost and what is left.** The answer is `null`, since no record says whether the old replica still runs.
