# Five more Node values replayed otherwise with no doubt

**Found by** a model tester of the packages.

**How it showed.** In a healthy room, `compare` said `differs` and `rebuild` printed another state.

**Cause.** Each is something that a reducer can tell, and that neither the JSON nor the form had.

| The value | Fix | The healthy room |
| --- | --- | --- |
| No payload | The form says so. | Is reproduced |
| A frozen object, on which the event threw | The form says so, and a run on frozen values is the guess. | Is reproduced |
| A `Date` beside a text like one | The form says so, and mixtures are tried. | Is refused |
| An `undefined` field that isn't last | It is tried first too. | Is refused |
| A list with a named field | The event is marked, and every replay is a guess. | Is refused |

**Tests.** "a healthy room doesn't differ for ...", in `integrations/node/test/lanes.test.ts`.

**Cost.** The log counts each list's values. A replay with an undefined field has one more run.

**What is left.** v0.6's records have none of these words. A change to a frozen object that doesn't throw, outside strict mode, isn't noticed.
