# A peer that missed a life proves a rolled-back disk

**Found by** the model that fixed [a wider bug](rolled-back-volume-hides-a-saved-split.md).

**How it shows.** Node c hears a stop, and is cut off. In its next life a saves records with b. Then b dies, a reboots on its volume from before that life, and c's link returns. The log reads as closed without those records.

**Cause,** by reading. The stop that c heard is the last that the disk knows of, and the reboot has cleared the only other witness.

**Fix.** A disk has [one witness at a time](../proving-a-disk.md), and no life acknowledges before that one knows of it.

**Test.** `TestAWitnessThatMissedALifeProvesNoDisk`.

**Cost.** A node whose machine restarts waits for a peer that has died meanwhile. One that is stopped beside a dead peer needs the others at its next start.
