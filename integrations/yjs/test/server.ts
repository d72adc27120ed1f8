// A Hocuspocus server for the tests: `node server.js NAME FOLDER PROGRAM SOURCE...`. It prints its port.
// Files in FOLDER stand in for its database, and for a stream of each room's events.
import { appendFileSync, existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { deserialize, serialize } from "node:v8";
import { Server } from "@hocuspocus/server";
import { Splitpoint } from "../src/hocuspocus.js";
import { Recorder, type Event, type Snapshot } from "../src/index.js";

const [name = "", folder = "", program, ...source] = process.argv.slice(2);

const splitpoint = new Splitpoint({
  recorder: new Recorder(source, { program }),
  server: name,
  fetch: (room) => Promise.resolve(existsSync(join(folder, room)) ? (deserialize(readFileSync(join(folder, room))) as Snapshot) : null),
  async store(room, snapshot) {
    await setTimeout(Number(process.env.STORE_MS ?? 0));
    writeFileSync(join(folder, `${room}.${name}`), serialize(snapshot));
    renameSync(join(folder, `${room}.${name}`), join(folder, room));
  },
  connect(room, receive) {
    const stream = join(folder, `${room}.events`);
    const poll = setInterval(() => {
      for (const line of readFileSync(stream, { encoding: "utf8", flag: "a+" }).split("\n").slice(0, -1)) receive(JSON.parse(line) as Event);
    }, 20);
    return {
      send(event) {
        appendFileSync(stream, JSON.stringify(event) + "\n");
      },
      close() {
        clearInterval(poll);
      },
    };
  },
});

const server = new Server({ address: "127.0.0.1", port: 0, quiet: true, extensions: [splitpoint] });
await server.listen();
console.log(server.address.port);
