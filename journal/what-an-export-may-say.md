# What an export may say

## The problem

In 4 of 1,000 generated rooms a bounded export answered where its source refused. The export already widened its start until it showed the
source's splits, but that survey covers one range and all replicas, under whatever reducer the exporter has.

## Options

| Option | Result |
| --- | --- |
| Tune the margins further | Not tried again: each earlier tuning left such rooms. |
| One flag: the source had an older split not seen to be over, or the reducer didn't fit (chosen) | Ends the three false agreements. The file refuses as `earlier` where it would agree. |
| The same, for each replica | Not built. It would answer for a pair that the older split never touched, but needs every pair to have been compared. |

The prototype set the flag for any older split whose sides were never seen equal, so one resync, long before, refused every later export. A side that gave way to another state in its own log, before the range, now counts as over.

It also guarded only `agree`. A healed culprit with no lasting split makes the same claim, so that is refused too, with the split as its lead.

Its refusal advised exporting with the reducer, which `export` had no flag for: no shortened export of a Yjs room could have agreed. It takes the reducer's flags now.

## The roll call

A file kept one answer to the roll call, the strictest, and so refused questions that its source answered. It keeps one for each reach.
If a run opens while the export is planned, the answer for "before the last run" is replaced by the strictest.

## The version

An older program would ignore the flag, the seams and the roll, and agree. So every new file is version 3, which those refuse by name. Older files open as before, and have no flag.

The marks' version rose to 10 as well, since the judge's rule for a rejected payload changed, and older marks could hold a split that isn't one. That costs one sweep of every room.

## Files of version 2

They have no flag. One that `--since` shortened is read as if it had it: it still opens and names its splits, but it no longer agrees. Nothing in the file could say more.
