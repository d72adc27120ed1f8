"""The kv reducer as a command, for `--reducer-cmd 'python3 kv.py'`."""

import json
import sys


def rank(ts, event_id):
    origin, _, seq = event_id.rpartition(":")
    return ts, origin.encode(), int(seq)


def apply(state, event_id, op):
    if op["op"] == "batch":
        for part in op["ops"]:
            apply(state, event_id, part)
        return
    held = state[op["key"]] = state[op["key"]] or {}
    if op["op"] == "add":
        held["count"] = (held.get("count", 0) + op["n"] + 2**63) % 2**64 - 2**63
    elif op["op"] == "put" or "ts" not in held or rank(op["ts"], event_id) > rank(held["ts"], held["id"]):
        held.update(value=op.get("value"), ts=op["ts"], id=event_id)


if __name__ == "__main__":
    for line in sys.stdin:
        request = json.loads(line)
        apply(request["before"], request["id"], request["payload"])
        print(json.dumps({"after": request["before"]}), flush=True)
