# A cluster that begins anew deceives a client that never met it (open)

**Found by** the model that fixed [the bug for clients that had](first-folders-begin-anew-within-a-day.md).

**How it shows.** On a cluster's first day, all nodes come back from their first folders on other machines. A new client, with a file that `init` wrote, is told that a saved room doesn't exist, until some recorder or reader that knew the cluster has called.

**Cause.** Neither the nodes nor that client hold anything from before, so this is a first start to all of them.

**Tried.** [A file from `admin issue`](issued-credential-is-deceived-by-a-cluster-begun-anew.md) does hold something from before, and now shows the loss.

**No fix is possible** for the rest, while a new cluster starts with no further command:

| | A first start | Beginning anew |
| --- | --- | --- |
| 9:00 | `init` writes the folders and the clients' files, which are copied to a safe place. | The same |
| 10:00 | Nothing | The nodes start and save a room. Then their disks and machines are destroyed. |
| 11:00 | The nodes start from those folders, and a client asks with its file. | The same |
| The right answer | No such room | A refusal |

At 11:00 every program that runs has the same bytes and the same time in both. Only an operator could tell them, by `admin begin` at each first start. The released steps, the chart and every script start a cluster without it, so it is asked for only after the first day.

**Test.** `TestOpenBugAStrangerLearnsThatAClusterHasBegunAnew` in `internal/capture/node`, expected to fail.
