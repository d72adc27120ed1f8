# Fixes that are written, and fail some tests

| Patch | What it is for | What fails |
| --- | --- | --- |
| `members.patch` | Interrupted changes, two zones, emptied and rolled-back nodes, `verify` | Tests of `membership`, and of expiry and restarts in `node` |
| `verdict.patch` | A healthy stored room, a page across a gap, the sweeper after a deploy | An earlier form refused 21 of 26,014 tiny rooms needlessly. This one has had no full run. |
| `hosts.patch` | A check before `agree`, and writers that buffer | It is unfinished. |
