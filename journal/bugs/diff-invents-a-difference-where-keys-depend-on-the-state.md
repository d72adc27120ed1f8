# `diff` showed a false difference where keys depend on the state

Status: fixed

**Found by:** a model engineer who gave the big room index entries

**How it showed:** On `bench room all --with all --events 10000`, `bench documents diff all a b --at a:9789` gave `k1/shelf/9` as absent on a and true on b. That entry is a function of `k1`, which was equal.

**Cause:** b never held that cut. To bring it there, one write to `k1` was left out and the next was replayed on its recorded keys. It then deleted another entry than it had recorded, and that was lost. A write to an unlisted key was lost too, although the reducer told of it. `state` and the printed hash had the same fault.

**Fix:** If an event that is replayed on other values is seen to need a key that it doesn't list, the state and its hash are unknown, and `state` and `diff` exit 3. Nothing says which key it was, so none is printed. A command doesn't tell of a delete, so the event is replayed once more with the keys of the events that made its values differ, and must do the same. Verdicts don't use this rule.

**Test:** `TestAReplayThatNeedsOtherKeysGivesNoDifference` in `internal/debug/inspect`.

**Cost:** Of 100 cuts of that room (a:89, a:189 and so on), 65 showed an entry as differing whose key didn't. Just those 65 are refused, and the other 35 are answered. Taking the wider replay's result might answer many of the 65, and wasn't tried. `bench week` asks for no `diff`, so it wasn't run.

**What remains:** A command can hide that it read or deleted a key which none of those events lists. That can still give a false difference. `reducer.Func` tells of it, unless it is served as a command.
