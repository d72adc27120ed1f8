# A registry on the roll

## The problem

Only its rows tell of a server that no node has heard. With no recorder to read them, the nodes know the same whether it exists or not, and [a room agreed](bugs/unread-registry-is-taken-for-empty.md).

## The design

Each registry has an entry on the roll, for each prefix of its recorders. It stands for all servers that only rows tell of. A node's whole reading of the rows, every 2 s, is its vouch, since the node has then opened a run for each. A roll call that needs a later one has the room's rows read, and fails as for a silent recorder if they can't be.

So the roll's file, its merging among nodes, `status`, seals and write-offs all apply with no code of their own, and a head's `Heard` covers such servers too.

## Options

These were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| A list of registries in the map | Only an admin signs maps, and a registry is turned on by a deploy. |
| A list of its own on each node | It needs all that the roll has. |
| Trust a reading for 10 s | The answer just after the last server stops would be right by luck, and a refusal 10 s later. |
| One entry for all prefixes | A tenant with no registry has nobody to read for it, and would be refused for good. |
| Forget a registry whose recorders have all left | That is the bug. |
| **An entry for each registry and prefix** | |

## A new generation

A promise holds for a session, so a recorder that meets another generation begins a session with none. It promises anew once enough nodes know that session, and have every run that had a row. Until then its loads wait for the nodes.

The old generation's entry stays silent until it is sealed. The failover may have lost the only row of a server that nobody has heard, and no recorder can speak for that one. `TestRunningServersTakeUpANewGeneration` plays it.

## What it costs

A question reads the registry once, as before, and makes one call fewer to find it. Nodes read once for each prefix, where they read one tenant's rows at a time. In the rig, the first refusal beside a frozen database takes up to 2.1 s, and later ones under 200 ms.
