# A fifth node freed no space on four full ones

**Found by.** A model tester of the operator's tools.

**How it showed.** Each node handed off a fifth of its rooms, and all stayed full.

**Cause.** A file was rewritten only if a quarter of it was waste.

**Fix.** The share follows the need: a sixteenth on a crowded disk, and a 256th on a full one. That alone left two
of four nodes full. A file took half of the reserve, which is all that a rewrite may use, and the disks were
already some way into theirs. So files now take a quarter of it.

**Test.** `TestACrowdedDiskReclaimsSmallSharesToo`. It failed before the fix, and the tester's script now passes.
Only that script shows the need for smaller files.

**Cost and what is left.** Up to twice as many block files, and more rewriting on a crowded disk. A full disk may
still have no room to rewrite an earlier release's largest files.
