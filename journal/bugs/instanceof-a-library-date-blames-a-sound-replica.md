# Asking for the class of a library's date blames a sound replica (open)

**Found by** a model tester of the last fixes, with no fault.

**How it shows.** The state holds a Luxon or dayjs date, and the reducer asks `due instanceof DateTime`. A healthy room gets `misapplied`, `differs`, and a wrong `rebuild`. Calls of date-fns on a `UTCDate` give `differs` on a server that isn't in UTC.

**Cause.** The record has the date's text. A replay is doubted only if it looks for a member that such a date has, and `instanceof` looks for none. A text and a `Date` both fail it, so the replay passes for sure.

**What was tried.** afec93db took such a date for an instance, and these rooms were refused. So were healthy rooms that only called `toISOString()`, and faults beside a date that was never read. bf5bceaf took that back, and with it this case.

**Test.** "a healthy room doesn't differ whose reducer asks for the class of a library's date", in `integrations/node/test/lanes.test.ts`, is expected to fail.
