# `expect` leaves no line in the access log

**Found by** a model tester of upkeep (Y23).

**How it shows.** An expectation can silence a build's pages, and no node logs who made or withdrew it.

**Cause.** Its call is marked as unlogged, and its handler notes no change.

**Fix.** Each node that takes one logs `expect` or `withdraw`, with who asked, the build, the path, the prefix and the end.

**Test.** `TestANodeLogsWhoMadeOrWithdrewAnExpectation`. It fails without the fix, and the script now passes.

**Cost.** None.
