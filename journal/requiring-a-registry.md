# Requiring a registry

## The problem

Since [a false `agree`](bugs/server-that-one-node-knows-is-passed-over.md) was mended, each roll call beside a silent node took half a second. That is every `agree` and many bare pages after a power cut, where the goal is 150 ms.

No fact of the two other nodes can end that wait as things were. Take two pasts. In one the third node is dead. In the other it is cut off with a new server that has no registry, and the reader reaches it after 400 ms. The two nodes and all other recorders know the same in both, and so does the reader at 100 ms. Only the second must be refused.

## Options

| Option | Why not |
| --- | --- |
| Go by the peers' word that they miss the node | That is just the node that may know such a server. |
| ... and by the recorders' word, and have them carry its newcomers to the others | It passes today's tests, and gives a false `agree` in the second past. |
| A node that is out of touch enrols nobody | The server is then "one that no node has heard", and the same false `agree` has another name. |
| A server with no registry waits for two nodes | Capture's outage would stop the product. |
| A setting in the map | A server with an older file doesn't know of it. |
| **A credential that requires a registry** | |

## The design

The second past is made impossible. A recorder with such a credential doesn't start without a registry, and the signed map lists the credentials. So a reader can see that all which record are such. Whatever only the last node knows then has a row, and the reader reads the rows anyway. It must know which registry to read, so it still waits if the nodes that have answered know of none for the room.

In the rig, with a node silent, an `agree`, a muster and a whole roll call each take under 100 ms, where they take over 500 in a cluster that doesn't require it. With all nodes up they go by the quicker two.

## What it costs

One flag, and a deploy of a new file. Clusters that don't use it keep the wait. Four things still rest on the operator. Each matters only for a server that the last node alone has heard: a credential from before maps listed them, an old copy of `admin.json` to record with, a second database, and a writer of `record` that skips its `open` lines while the database is out of its reach.

## Why it was undone

A model tester got [a false `agree`](bugs/admin-copy-escapes-required-registry.md) from the old copy of `admin.json`, in 12 rooms of 12. Half a second is the lesser bug, so all of it is now [an experiment](../experiments/required-registry), and each roll call beside a silent node waits again. It was a wrong guess that four things which rest on the operator could be left to the manual.
