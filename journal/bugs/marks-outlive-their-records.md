# Marks outlive their records (open)

**Found by** a model that read the manual against the code.

**How it shows.** A split's keys and values are in a node's index after its records have left the disk.

**Cause.** A sweeper redacts only what has expired, and reopens a busy room once an hour. Replaced values stay in the index's files until the next of eight compactions in a retention.

**Why it is open.** These were weighed, and none was built. Redacting before expiry would veil keys that retained records name, which the pass takes to be impossible. Deleting marks with their records loses the only trace of a lasting split. Compacting each period would rewrite all marks 128 times in a retention, and still leave a lag. A fix needs content stored apart, in files that go with their period.

**Test.** `TestAMarksContentLeavesTheDiskWithItsRecords`, expected to fail.
