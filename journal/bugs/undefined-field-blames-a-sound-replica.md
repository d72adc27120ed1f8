# A field that was `undefined` got a sound replica blamed

**Found by** a model tester of the clients and connectors.

**How it showed.** A reducer stored an optional color, and counted the fields.

**Cause.** JSON drops such a field, so the replay counted one fewer.

**Fix.** The record's [form](../the-form-of-inputs.md) names the field, and the replay gets it back. If the outcome differs without it, the replay can only confirm the record.

**Test.** "a field that is undefined, and an object that inherits nothing, blame nobody", which failed without the fix. "an undefined field that makes no difference casts no doubt" keeps the other verdicts.

**Cost.** One more replay of such an event.

**What is left.** In an order that no replica had, an event may meet such a field that none of its records names. By reading, that could give a false `order`, which blames no replica.
