# After a reboot, a shared folder's runs were laid in the wrong order

**Found by.** The model that fixed [a wider bug](shared-spool-folder-lays-runs-in-the-wrong-order.md).

**How it showed.** Two recorders shared a spool folder and reached no node. The younger wrote a log's first run, and the older its second. After a reboot the runs were saved in the order of their files.

**Cause.** A spool's note of its clock was read only in the boot that wrote it.

**Fix.** Notes of one earlier boot are compared with each other, by its uptime.

**Test.** `TestRunsInASharedFolderKeepTheirOrderThroughAReboot`, which fails without the fix. It used to remove the notes, which no reboot does, and now changes their boot's id.

**Cost.** None known. Where files have no attributes, such runs still go by their files' order, and reports note that no node could check their clock.
