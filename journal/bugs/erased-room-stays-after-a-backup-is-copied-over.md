# An erased room came back with a backup that was copied over the node's folder

Status: fixed

**Found by** a model tester of the operator's tools.

**How it showed.** A room was erased, and its block file rewritten under a new name. An older backup was copied over the folder. `erase` said that every node had erased its copies, and the old file still had them.

**Cause.** The newer index outlived the copy, so the node wasn't behind, and kept its count of erasures. The scrub reads a file only as far as the index knows it, which for this one was not at all.

**Fix.** A node that finds the backup's stamp beside its own reads its whole disk for erased rooms again. The scrub writes over them also in files that the index doesn't know.

**Test.** `TestBytesThatComeBackUnknownToTheIndexLoseTheirErasedRooms` in `internal/capture/node`, with a case for each half.

**Cost.** One more pass over the disk after such a copy, if any room was ever erased.
