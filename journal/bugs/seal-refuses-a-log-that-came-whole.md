# A seal refuses a log that has come whole

**Open.** Found by the fault simulation's closing run, in seeds 41000533, 41000672, 841000672 and 941000672.

**How it shows.** A sealed log's room is refused as `gap`, though the simulation holds it to be whole.

**Cause.** Not traced. In the one seed that was read a recorder had lost its spool, so the refusal may be right and the checker wrong. No fix was tried, and it wasn't run on real processes.

**Test.** `TestASealRefusesNoLogThatHasComeWhole`.
