# A drift's cause

An in-place `sort()` was caught in 26 rooms and explained in none. A cause was taken from the culprit's records, and a drift has no event, so every drift of every bug shared one group with no build. A skip had only the build of a replica that did apply the event, which is the innocent one.

The facts are gathered after the proof, by code that returns no error, so they can't change a verdict.

## What to group by

| Option | Outcome |
| --- | --- |
| Exact paths | Not built. They hold ids and indexes, so each room would be a group. |
| Paths with no indexes or ids | Not enough. Which fields a sort changes depends on the items that it moves. |
| The same, where an array with the same items in another order is one path | Chosen |
| The last sound check as well | Not built, though it was asked for. Its position and time are each room's own. It is shown for each incident, and narrows the builds: one that ran only before it is cleared. |
| The other replica's build as well | Not built. A rolling deploy would cut one bug in two. |
| Whether a check or an event found it | Not built, since that is chance. A restore or an own hash does make a group of its own. |

Three Node servers wrote 26 boards of 60 to 360 events to three nodes, and one server sorted a list once in each. That gave one group and one Alertmanager group of 26 alerts: `list:*.cards (reordered)`, v2 against v1. Another 26, sorted after their last event so that only a check saw it, joined that group.

## A sound check

The last check before the drift showed isn't enough. A check by hash takes a change in, and the next one then finds nothing new. So the search stops at the first check in the window that differs from the running hash.

The pass could remember each lane's sound checks, but that changes the marks. Instead up to 4,096 records are read back, and as many forward for the value behind a hash. That adds to a drift's `bytes_read`, and wasn't timed.

## Content

Exact paths are only in reports and cases, which hold the values anyway. Lists, posts and masked reports get shapes. A shape can still hold a user's name that is a plain word, as a masked value can, so it is treated as a key is: it is in neither the ledger nor the kept facts, and an alert's repeats lose it once the split leaves the list.

## What it doesn't do

- A check by hash whose key no later event touches gives no path, and nor do whole states or own hashes. Those drifts are grouped by build alone.
- A sound check more than 4,096 records back is mostly left out.
- Keys or fields that are data and plain words, such as `kim`, cut a group in parts. So does a bug that changes other sets of paths in other rooms.
- A change of build is seen only at the window's two ends.
