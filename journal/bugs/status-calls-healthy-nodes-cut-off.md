# With one node in trouble, `status` called all the others cut off

Status: fixed

**Found by:** a model tester of the nodes and the operator's tools

**How it showed:** With one node of four dead or full, each of the others "can't compare itself with" all its peers.

**Cause:** A node counts as in touch once it has called a peer since the command began, which none has at the first asking. The command asked again only if no node had another problem.

**Fix:** It asks again, for up to five seconds, while any node has yet to call a peer that answers.

**Test:** `TestOneNodesTroubleMakesNoOthersCutOff` in `internal/capture/node`.

**Cost:** `status` takes about a second longer on an ailing cluster.

**What failed on the way:** Nothing.
