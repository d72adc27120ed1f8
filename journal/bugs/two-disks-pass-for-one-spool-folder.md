# A container excused a paused one that had its host name and spool path

Status: fixed

**Found by** a model that read the code, as a lead.

**How it showed.** Two `record`s had one host name and one spool path, each on a disk of its own. The first was paused while a closed room split on it. The second started, and `bisect` agreed.

**Cause.** A recorder that finds no spool of an earlier one in its folder answers for that one. The folder was known only by the host's name and the path.

**Fix.** A recorder also names its folder by inode and time of birth, and its mount namespace by the machine's boot. One of the two must be the same, or the earlier recorder must have [been killed](one-reset-connection-makes-a-silent-recorder-pass-for-killed.md).

**Test.** `TestAFolderOfTheSameNameOnAnotherDiskAnswersForNobody` in `internal/capture/node`.

**Cost.** Two optional fields in a vouch and in the roll. A server that vanishes, and comes back under its name with another disk, no longer ends the wait for its last recorder: `seal --silent-for` does. Other systems than Linux, and recorders that don't send the fields, go by the names alone. Two machines that were cloned from one disk [were a bug of their own](cloned-disk-excuses-a-cut-off-server.md).
