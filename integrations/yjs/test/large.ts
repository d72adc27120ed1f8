// Times verdicts on large documents: node build/test/large.js PROGRAM CLUSTER_FILE [EDITS]
import { spawnSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { Recorder } from "../src/index.js";
import { faults, typeLargeDocument } from "./rooms.js";

const [program = "", cluster = "", edits = "10000"] = process.argv.slice(2);
const reducer = `node ${fileURLToPath(new URL("../src/yjs-reducer.js", import.meta.url))}`;

for (const bytes of [100_000, 1_000_000]) {
  for (const lag of [2, 20]) {
    for (const fault of faults) {
      const room = `large-${Date.now()}`;
      const recorder = new Recorder(["--cluster", cluster], { program });
      const planted = typeLargeDocument(recorder, room, { bytes, edits: Number(edits), lag, fault });
      await recorder.close();
      const began = performance.now();
      const run = spawnSync(program, ["bisect", room, "--cluster", cluster, "--json", "--reducer-cmd", reducer], { encoding: "utf8", maxBuffer: Infinity });
      const seconds = ((performance.now() - began) / 1000).toFixed(1);
      const { outcome, culprit, replayed } = JSON.parse(run.stdout || "{}") as { outcome: string; culprit?: Record<string, string>; replayed: number };
      console.log(room, `${bytes} bytes, lag ${lag}, ${fault}`, ...planted, `→ ${seconds} s, ${replayed} replayed:`, outcome, culprit?.kind ?? "", culprit?.id ?? "", culprit?.with ?? "", run.stderr);
    }
  }
}
