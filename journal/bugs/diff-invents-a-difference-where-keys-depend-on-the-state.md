# `diff` showed a false difference where keys depend on the state

Status: fixed

**Found by:** a model engineer who gave the big room index entries

**How it showed:** On `bench room all --with all --events 10000`, `bench documents diff all a b --at a:9789` gave `k1/shelf/9` as absent on a and true on b. That entry is a function of `k1`, which was equal.

**Cause:** b never held that cut. To bring it there, one write to `k1` was left out and the next was replayed on its recorded keys. It then deleted another entry than it had recorded, and that was lost. A write to an unlisted key was lost too, although the reducer told of it. `state` and the printed hash had the same fault.

**Fix:** A replay on other values counts only with a proof that the event needed no other key. Without one the state and its hash are unknown, and `state` and `diff` exit 3 and print no key. Verdicts don't use this rule. There are two proofs:

- The reducer vouches for it. `kv` and `reducer.Func` do, also when served, and a command may answer `"confined":true`.
- The event is replayed once more on the whole state at the cut, and does the same. That state must be known, and one replica's replays may send 256 MiB in all.

An event that finds its recorded values can go another way too, if it searches the state and comes across a key that a left-out event had deleted. So it is replayed beside the keys that the cut has changed. If the reducer doesn't reproduce that event, its record stands.

**What failed:** The first fix gave the second replay only the keys of the events that had made the values differ. A command could still read or delete any other unseen, and both gave a false difference. Refusing every command that doesn't vouch would have cost existing ones each cut that needs a replay.

**Found on the way:** `state` took a log that opens with a hash at the empty cut for one that began with no key, and exited 0 without those keys. It treats that like any snapshot that wasn't captured.

**Test:** `state_keys_test.go` in `internal/debug/inspect`, which asks `state` too.

**Cost:** Of 100 cuts of that room (a:89, a:189 and so on), 65 showed an entry as differing whose key didn't, and the first fix refused just those. On every fourth of the 100, this fix gives the same exit codes. A command with fixed keys is answered at all 30 cuts of a generated room. Taking the wider replay's result might answer many of the 65, and wasn't tried. `bench week` asks for no `diff`.
