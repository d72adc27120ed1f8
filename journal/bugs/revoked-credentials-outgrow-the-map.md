# Revoked credentials outgrew the map

Status: fixed

**Found by:** a model that reread the membership code.

**How it showed:** In a test, after about 27,000 revocations the map passed the 1 MiB that a ballot takes, and no credential could be revoked or issued again. A map that just fitted a ballot, but not a connection once it was signed, was chosen and could never be announced, so no change at all was possible after it.

**Cause:** `Map.Revoked` only grew, and nothing checked a map's size before it was chosen.

**Fix:** A credential's ID holds the version of the map under which it was issued. Past 4,096 entries the oldest leave `Revoked`, and `Map.Forgotten` says that of those versions' credentials only the listed ones count. IDs of earlier releases stay in the list, and no more are made. A change whose map would be too large is refused before any node votes.

**Test:** `TestCredentialsCanBeRotatedWithoutEnd` and `TestAMapThatNoConnectionTakesIsNotChosen` in `internal/cluster/membership`.

**Cost:** One more field in the map. An earlier release ignores it, so in a cluster that has revoked over 4,096 credentials no node or admin may go back to one.

**What failed on the way:** Nothing.
