# `--exhaustive` replayed 10 events of 100 after a handover

**Found by.** A model tester, who tried the product as an adopter would.

**Cause.** The screen replays and counts what all lanes have. A lane that had ended lacked the rest, which went straight to the judge. That compares them, but replays no records that are alike. Any replica that was behind had the same effect.

**Fix.** What is left when a lane ends is counted and, under `--exhaustive`, replayed.

**Test.** `TestExhaustiveReplaysEventsThatAReplicaLacks`, which failed before.
