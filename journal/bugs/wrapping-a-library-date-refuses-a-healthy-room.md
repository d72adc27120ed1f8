# Wrapping a library's date gets a healthy room refused (open)

**Found by** a model tester of [the fix that brought it](library-date-passes-for-a-date.md).

**How it shows.** The state holds a dayjs or a moment, and the reducer wraps it, as in `dayjs(due).add(1, "hour")`. `bisect` and `compare` refuse. Before that fix the room agreed. Since bf5bceaf a subclass of `Date`, such as date-fns's `UTCDate`, is refused in the same way, as another model tester found.

**Cause.** The wrapper looks for `$isDayjsObject` or `_isAMomentObject`. Neither a text nor a `Date` has those, so the replay confirms nothing.

**Tried.** A wrapper keeps an instance's offset and locale, which its JSON lacks. So two rooms held a moment at UTC+2 and formatted it. In the damaged one a bad build wrapped its text. `compare` had the sound build:

| Rule | Healthy room | Damaged room |
| --- | --- | --- |
| Pass over those names | `differs` | `reproduced` |
| Let such a replay confirm a record, and convict none | refused | `reproduced` |
| Confirm nothing, as now | refused | refused |

Both changes bring a wrong answer back, so the refusal stays. A fix would have to record the offset and the locale.

**Test.** "a healthy room is reproduced whose reducer wraps a library's date", in `integrations/node/test/lanes.test.ts`, is expected to fail.
