# `--check-fix` passed a wrong fix of a late rejection

**Found by.** A model tester of the fixes to the packages.

**How it showed.** A replica wrongly rejected taking 3 from 3. A reducer that leaves -1 there got "the fix works".

**Cause.** A regression of [the fix for late rejections](late-rejection-blames-the-reducer.md): the expected values can come from the later state, where the two reducers agree.

**Fix.** Such a case can turn a reducer down, but passes none.

**Test.** "a reducer that is wrong only on the values that a late rejection read doesn't pass as its fix", which failed without the fix.

**Cost.** A right fix of a late rejection gets exit 2, and must be tried by recording the events again.
