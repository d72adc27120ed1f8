# First folders began a second cluster within a day of `init`

**Found by** the model that fixed [a wider bug](first-folder-answers-and-acknowledges-alone.md).

**How it showed.** On the first day, the first nodes came back from their first folders on restarted machines. They said that a saved room didn't exist.

**Cause.** With no disk and no memory, they can't tell this from a first start, which needs no `admin begin` on that day.

**Fix.** The word comes from outside. Empty nodes agree on a founding: the earliest of their starts. On the first day they give it in heads and vouches. Recorders and readers keep the first that they hear, in their user's cache folder too, and send it back. A node that is shown an earlier one than its own notes a loss, as after a restore of all nodes. That spreads to its peers, refuses for every reader, and ends with `admin confirm --nothing-lost`.

**Test.** `TestAClientThatKnewTheClusterShowsThatItHasBegunAnew` in `internal/capture/node` fails without it. `TestNewAndEmptiedNodesFoundNoClusterAnew` guards against a false alarm.

**Cost, and what is left.** Up to 17 bytes in a head's or a vouch's request, and one small file for each cluster and user. Until such a client calls, one that never met the cluster [can't tell](../proving-a-disk.md#what-no-program-can-tell), which [is open](cluster-that-begins-anew-deceives-a-new-client.md). Always asking for `admin begin` would end that too, and break the released steps for a new cluster.
