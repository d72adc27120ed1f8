# A peer that missed a life proves a rolled-back disk

**Status: open.** Found by the model that fixed [a wider bug](rolled-back-volume-hides-a-saved-split.md).

**How it shows.** Node c hears a stop, and is cut off. In its next life a saves records with b. Then b dies, a reboots on its volume from before that life, and c's link returns. The log reads as closed without those records.

**Cause,** by reading. The stop that c heard is the last that the disk knows of, and the reboot has cleared the only other witness.

**Tried.** [One witness at a time](../proving-a-disk.md) ended it, and was undone: it stopped the cluster after ordinary restarts beside a dead node, which are this past's twins.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestAPeerThatMissedALifeProvesNoDisk'`
