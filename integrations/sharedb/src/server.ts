// An application server, which keeps a live copy of the shop. Arguments: the hub's URL, its own name, and its build.
import { once } from "node:events";
import { promisify } from "node:util";
import { Connection, type Doc } from "sharedb/lib/client/index.js";
import { Recorder } from "splitpoint-node";
import { WebSocket } from "ws";
import type { Shop } from "./stock.js";
import { recordDoc } from "./wiring.js";

const [hub, name, build] = process.argv.slice(2);
if (!hub || !name) throw new Error("usage: server.js HUB NAME [BUILD]");

const connection = new Connection(new WebSocket(hub) as unknown as ConstructorParameters<typeof Connection>[0]);
const doc = connection.get("shops", "main") as Doc<Shop>;
await promisify(doc.subscribe.bind(doc))();

const recorder = new Recorder(); // to $SPLITPOINT_CLUSTER
const log = recordDoc(recorder, doc, name, build);

const show = () => {
  console.log(`${name} at version ${String(doc.version)}: ${JSON.stringify(doc.data)}`);
};
doc.on("op batch", show);
const stopped = Promise.race([once(process, "SIGTERM"), once(process, "SIGINT")]);
show();

await stopped;
connection.close();
log.close();
await recorder.close();
