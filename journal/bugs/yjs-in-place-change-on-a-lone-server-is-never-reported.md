# An object changed in place on a lone server gets `agree`, where the docs promised a `drift`

Status: not a fault of the code

**Found by.** A model tester of the clients and connectors.

**How it showed.** One server changed a stored object in place and saved, and the next loaded that. `bisect` agreed, though an unrecorded client held the old value.

**Cause.** The sentence in `docs/yjs.md` was too wide. The recorded replicas never differ, and the contract says that replicas which are all wrong alike are no split.

**Fix.** The docs say so. The code is unchanged, so the find's script still asks for more than the contract does.

**Test.** None is new. `bisect` names the drift when any replica doesn't descend from it, in `integrations/yjs/test/verdicts.test.ts`.

**Cost.** None known.
