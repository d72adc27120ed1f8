# Logs that open with equal hashes are said to have differed there

Status: fixed

**Found by.** A model tester of the core.

**How it showed.** Three logs opened with one hash at one cut, and later checked equal. Then a key that no event had touched drifted on one. The answer was the refusal `earlier`.

**Cause.** A restore that gives only a hash leaves each key's first `before` to stand for its start. Two that differed were put down to the start, though the lineages have that start in common.

**Fix.** Such a difference is a `drift`, between the replica's last hash and its first use of the key (`verdict/collect_cold_keys.go`). The replica is named if all the others agree against it, and two of those can't have one drift between them.

**Test.** `TestAColdKeyDriftsAfterEqualOpeningHashes` in `internal/debug/verdict`.

**Cost.** While such a drift is in range, each query reads the lineages as far as their first use of the key.

**What failed on the way.** It is still refused once any of the room has expired or is missing, since marks then know values that the records don't, and the answer must not depend on them.
