import assert from "node:assert/strict";
import { test } from "node:test";
import { Recorder } from "../src/index.js";
import { newRoom } from "./rig.js";

test("a culprit has the tags in which its replicas' processes differ", async () => {
  for (const [replica, zone, count] of [["a", "Europe/Stockholm", 0], ["b", "Asia/Tokyo", 5]] as const) {
    process.env.TZ = zone;
    const room = newRoom("tags", { tags: { pod: replica } });
    const { play, state } = room.open(replica);
    play(1);
    for (const counter of Object.values(state)) counter.count += count;
    play(2);
    await room.recorder.close();
    if (replica === "a") continue;
    const { culprit } = JSON.parse(room.run("bisect", "--json", "--reducer-cmd", "node counter.js").stdout) as { culprit: { tags: object } };
    assert.deepEqual(culprit.tags, { pod: { a: "a", b: "b" }, time_zone: { a: "Europe/Stockholm", b: "Asia/Tokyo" } });
  }
});

test("tags that record would refuse are refused at once", () => {
  assert.throws(() => new Recorder([], { tags: { pod: "p".repeat(512) } }), RangeError);
});
