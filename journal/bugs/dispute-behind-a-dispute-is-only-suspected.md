# A dispute behind a dispute is only suspected (open)

**Found by:** a model tester who had only the docs, with a shop under Redux Toolkit

**Status:** open

**How it shows:** A build adds a field to orders, and restocks some cancelled ones twice. Given each build's reducer, a cancellation of an order that has the field is posted as a `suspect`, and `bisect --incident` doesn't prove it. With the old build's reducer alone it does, and the report and `splits` now say so. They had advised `--build-cmd`.

**Cause:** The two records have other inputs, and each is reproduced. So their difference counts as the spread of the first split.

**Why it is open:** A fix would replay each build on the other's inputs, for each event on a damaged key. That changes the judge, and costs every room in a rollout.

**Test:** `TestOpenBugADisputeBehindADisputeIsListed` in `internal/debug/sweep`, expected to fail.
