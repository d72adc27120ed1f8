# After a crash, a later alert's command was refused

**Found by.** Killing `record` under six rooms, which then reloaded and split.

**How it showed.** The sweeper listed each split. Where the replica came back under a new name, `bisect --incident` exited 3, and the bare refusal had no lead. Under its old name, the lead's own `--since` was refused once the dead recorder had been silent for 10 s.

**Cause.** Leads and narrowed answers came only from ranges, and none is whole past the end of a log that stays open. A refusal for a gap had called no roll, so its search took all recorders for heard.

**Fix.** Both fall back to the lineages of states, as a page does. The search calls the roll if a silence would refuse its range.

**Tests.** `TestACrashCostsOnlyItsOwnGap` and `crash.txtar`.

**Cost.** A split that a resync has since left behind stays a lead, with its case.
