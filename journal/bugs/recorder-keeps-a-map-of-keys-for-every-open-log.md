# A recorder kept a table of keys for every open log

**Found by** a model tester of the core (Z14).

**How it showed.** 4,000 idle logs that had each touched 950 keys took 92 KB each. The manual says 3 KB, and the spool's limit counts only that.

**Cause.** A run's basis for short records was cleared only by its next record or its end.

**Fix.** A recorder's bases share a `pack.Budget` of an eighth of the spool's limit. Past it, those that grew longest ago are freed. The script's `record` now holds 80 MB, and held 367.

**Cost.** A freed log sends each key's value once more. Each run takes an uncontended lock, and a shared one when its table grows by a kilobyte.

**Test.** `TestTheOldestBasesAreFreedPastTheirBudget` in `internal/format/pack`, and the script `core/recorder-keeps-a-map-of-keys-for-every-open-log`.
