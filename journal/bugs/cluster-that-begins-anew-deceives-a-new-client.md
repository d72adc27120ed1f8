# A cluster that begins anew deceives a client that never met it (open)

**Found by** the model that fixed [the bug for clients that had](first-folders-begin-anew-within-a-day.md).

**How it shows.** On a cluster's first day, all nodes come back from their first folders on other machines. A new client is told that a saved room doesn't exist, until some recorder or reader that knew the cluster has called.

**Cause.** Neither the nodes nor that client hold anything from before, so this is a first start to all of them.

**Why it is open.** Always asking for `admin begin` would end it, and break the released steps for a new cluster.

**Test.** `TestOpenBugAStrangerLearnsThatAClusterHasBegunAnew` in `internal/capture/node`, expected to fail.
