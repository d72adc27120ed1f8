# Erasing a room

A customer may ask that a room be deleted. Dropping it from each node isn't enough where there is no leader: repair copies it back from any node that still has it, and so does a late spool.

## What says that it is gone?

| Option | Trouble |
| --- | --- |
| A claim on each of its logs, as a seal is | It lies in the index, which a node may lose, and names no log that a late spool has yet to open |
| **A tombstone in the map** | It travels with every connection, so the number is limited |

No message arrives before its sender's map. So whoever hears from a node that knows of the erasure knows of it too, and the wire needed no new call. Readers, recorders and sweepers each
look at their own map. A tombstone is 12 bytes of the name's SHA-256, so that the name isn't copied into every cluster file. It never expires, since an old disk may come back at any time.
The limit of 20,000 keeps a map with 1,000 nodes and 2,000 credentials under the wire's megabyte. A cluster that needs more needs tombstones that nodes fetch apart from the map.

## How does it leave the disk?

I weighed these on paper, and built only the last.

| Option | Trouble |
| --- | --- |
| Wait for retention | A week, or whatever it is raised to |
| A key for each room, which is thrown away | A new stored format, and the keys then need erasing from old disks just the same |
| Rewrite the files that the index names, as rebalancing does | A room lies in every file of its life, so this writes the whole disk. It also misses the blocks that the index doesn't know. |
| **Read every file, and write zeros over its blocks in place** | It reads the whole disk |

The index doesn't know the blocks of a room that was handed off, those that a crash left unfiled, or rotten ones. A scan finds the first two by the name in their headers. Torn and rotten bytes may be anyone's,
and are of no use, so they are zeroed too. A blank keeps a sound frame: with plain zeros the scrub would count the file as damaged, and rebalancing would never free its space.
The index is compacted whole, and the write-ahead log flushed twice, since a busy one keeps its current file at the first.

A node stores how many tombstones its disk is clear of. An old disk has an older count and a rebuilt index has none, so neither needs a rule of its own.

## What the simulation found

My tests of single faults passed at once. Of the first 100 schedules with an erasure, 7 failed:

- In six, late packs were in a file of the write-ahead log that had been deleted, but whose folder was never synced. A power cut brought it back.
- In one, a bad sector kept a node from ever finishing. I had refused to zero what can't be read, since a read may fail only for now, on all nodes at once, and the bytes be another room's.
  Now such a stretch is reported as damage, and zeroed once repair has replaced whatever the index had there. A later schedule showed that sound blocks may share its sector, so those are spared.

Syncing that folder then broke an old test, in which the deleted log had been coming back to hide a real fault: an index whose manifest had lost all of its trims took the
log's first remaining commit for the first there ever was, and showed no records. It now counts the rest as lost, and files the blocks again.

## Tried on a cluster

Three nodes of two threads each on a busy shared VM, with 110 MB of blocks and 580 MB of write-ahead log each, and 45,000 records a second coming in. Erasing two rooms of 300, the busiest among them, took 2.3 s.
The other 598 rooms stayed whole. One of the two names was left, as a table's bound in Pebble's manifest; no other file had either. I have not timed a full disk: the 80 minutes a terabyte are the pace that the code keeps to.
