# The manual's deploy gate passed when `compare` had read nothing

**Found by:** a model tester of the mending commands

**How it showed:** A misspelt build gave exit 0, and nodes out of reach gave the exit 3 that the gate lets pass.

**Cause:** Nothing asked for a room that was really compared.

**Fix:** `compare` exits 3 if no event was compared, and marks a room with none as `empty`. The gate needs a room that was reproduced with events.

**Test:** `TestCompare` in `internal/cli`.

**Cost:** A job that ran `compare` over an idle hour now fails.
