# Verify skipped added nodes

**Found by** a model tester, on real processes.

**How it showed.** With an old cluster file it exited 0 over a damaged node.

**Cause.** It went by the file's map.

**Fix.** `View.UnderNewest` polls again under a newer map.

**Test.** `TestVerifyChecksANodeThatIsNewerThanItsFile`, which fails without the fix. The tester's script no longer shows the bug.

**Cost, and what is left.** One more call to each node.
