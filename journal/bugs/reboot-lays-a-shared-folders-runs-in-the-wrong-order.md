# After a reboot, a shared folder's runs are laid in the wrong order

**Status: open.** Found by the model that fixed [a wider bug](shared-spool-folder-lays-runs-in-the-wrong-order.md).

**How it shows.** Two recorders share a spool folder and reach no node. The younger writes a log's first run, and the older its second. After a reboot the runs are saved in the order of their files.

**Cause,** by reading. A spool's note of its clock holds for one boot, and `laneOf` passes over a run without one.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/capture/node -run 'TestRunsInASharedFolderKeepTheirOrderThroughAReboot'`. The test removes those notes instead of rebooting.
