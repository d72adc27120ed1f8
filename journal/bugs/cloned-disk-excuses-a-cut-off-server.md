# A server from the same disk image excused one that was cut off

Status: fixed

**Found by** a model tester of the fixes to the cluster.

**How it showed.** Two servers had one host name, and copies of one image with an empty spool folder. The first was cut off while a closed room split on it. The second started, and `bisect` agreed.

**Cause.** [A folder was known](two-disks-pass-for-one-spool-folder.md) by its inode and time of birth, which a copy of the disk keeps. So the second server, which found no spool, answered for the first.

**Fix.** A folder's identity takes in the machine's boot and the device. Nothing on a disk tells a reboot from a copy, so across boots the absence of a spool proves nothing. Instead whoever deletes a spool that has nothing left notes its ID in an extended attribute of the folder, and the next recorder lists those as sent. That is true in any copy too.

**Test.** `TestAFolderRemembersItsLastSpentSpools` in `internal/send/spool`, and `TestAFolderShowsAnywhereThatItsRecorderHasClosed` in `internal/capture/node`.

**Cost.** Up to 16 attributes on a spool folder, and as many more IDs in a vouch. If a recorder's leave went unheard and its machine reboots, then on a file system without attributes, or past those 16, it takes `seal --silent-for`. So it does if a power cut has left no file of its spool.
