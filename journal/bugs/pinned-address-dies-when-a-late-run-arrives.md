# A pinned address died when a late run arrived

**Found by.** A model tester of the fixes to `serve`.

**How it showed.** The address to which a page about two hashes had led gave 422.

**Cause.** [A fix](pages-that-misled-a-new-reader.md) named their positions, and a late run moves those.

**Fix.** It names their time.

**Test.** `TestFromAnAlertsLinkToTheEventByKeyboard` demands that address. Only the tester's script, which passes, had a late run.

**Cost.** An answer that lists other places keeps an address that can come to mean another.
