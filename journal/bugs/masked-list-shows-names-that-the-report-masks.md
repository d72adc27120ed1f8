# The masked list showed names that the report masks

**Found by.** A model tester of access and of `serve`.

**How it showed.** A payload's field `alice.smith` stood in the list's shape.

**Cause.** Shapes had a wider pattern for plain names than masks.

**Fix.** Both ask `jsondiff.IsProgrammersName`.

**Test.** `TestMaskingShowsShapesAndPathsButNoContent`, with such a field. It failed without the fix, and the script now passes.

**Cost.** A cause whose payload has such a field gets a new group. A finding that the last release listed keeps its shape until its room is swept anew.
