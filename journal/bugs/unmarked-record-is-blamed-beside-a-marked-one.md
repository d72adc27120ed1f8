# A record of v0.6's package is blamed beside one with the new marks (open)

**Found by** a model tester of [the fix that brought it](computed-value-passes-for-its-json.md).

**How it shows.** One replica has v0.6's Node package, and another this release's. They apply two concurrent events in two orders, and one of those changes an object with a getter, or reads a member of a library's date. The healthy room gets `misapplied` on the older replica. Where both records missed alike, it had agreed before that fix.

**Cause.** Only the newer record has the marks, so its replay is a guess, and the older one's is sure and wrong.

**Tried.** The gate's `replayHadItsMarks` was widened from padded ids to caveats. Refusing where only the witness has a caveat mended the getter, but not the library's date, which both releases mark `(with dates)`. Also refusing where the witness has a caveat and only it has an order mark made both of the tester's rooms `undecided`. That was not kept: the test below still failed, perhaps since its stand-in for v0.6 has an order mark, and most of the Node package's tests of convictions had not been run on it. The judge could give a record the marks of its peer's record of the same event, or convict none whose peer has the same values under a mark. To undo the marks would blame sound replicas in rooms that run only this release.

**Test.** "a record with no marks, as v0.6's, isn't blamed beside a peer's with them", in `integrations/node/test/polls.test.ts`, is expected to fail.
