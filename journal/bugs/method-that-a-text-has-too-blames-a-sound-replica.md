# A method that a text or a list has too got a sound replica blamed

**Found by** a model tester of the packages.

**How it showed.** A reducer called `sub` on a decimal.js value, or `push` on an Immutable.js list. Healthy rooms got `misapplied`, and `rebuild` printed `<sub>100</sub>` as a balance.

**Cause.** A replay was doubted only for a member that the instance's JSON lacks. A text has a `sub`, and a list a `push`.

**Fix.** Where an instance was recorded as a text or a number, a look for any member casts doubt, but for `toString` and `valueOf`, which a mark covers. An instance that is recorded as a list [counts as computed](computed-value-passes-for-its-json.md).

**Cost.** A method of a plain text casts doubt too, if the event met such an instance in a field of the same name.

**Test.** "a healthy room doesn't differ for a method that a text has too", in `integrations/node/test/lanes.test.ts`, failed without the fix. The script passes. "a replay of an instance is doubted only if ..." had pinned that `split` on such a text casts no doubt, and now demands that it does.
