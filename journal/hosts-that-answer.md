# Hosts that answer

Only a host knows what it still holds, so `record` [asks it](../docs/recording.md#a-host-that-answers).

- The host's hello is a variable of the environment, and its last word an empty line. An older `record` ignores both, and an older package is asked nothing.
- The package forgets a closed log once its lines are in the spool. Waiting for the acknowledgement would grow with an outage.
- The main thread writes to the pipe itself while that has room, so a quiet server starts no thread.
