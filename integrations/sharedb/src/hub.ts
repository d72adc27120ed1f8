// The ShareDB backend, on a free loopback port. It knows nothing of splitpoint.
// POST /sell?item=tea&n=3 commits an operation, and POST /chat prints its body, in place of a team's chat.
import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { Duplex } from "node:stream";
import { json } from "node:stream/consumers";
import { promisify } from "node:util";
import ShareDB from "sharedb";
import { WebSocketServer } from "ws";
import "./stock.js";

const backend = new ShareDB();
const shop = backend.connect().get("shops", "main");
shop.create({ tea: 5, mugs: 20 });
await promisify(shop.whenNothingPending.bind(shop))();

async function handle(request: IncomingMessage): Promise<void> {
  const { pathname, searchParams } = new URL(request.url ?? "", "http://hub");
  if (pathname === "/chat") {
    console.log("alert", JSON.stringify(await json(request)));
    return;
  }
  const [item, n] = [searchParams.get("item") ?? "", Number(searchParams.get("n"))];
  if (!Object.hasOwn(shop.data as object, item) || !Number.isSafeInteger(n)) throw new Error("want /sell?item=tea&n=3");
  await promisify<object, object>(shop.submitOp.bind(shop))([{ p: [item], t: "stock", o: -n }], {});
}

const server = createServer((request, response) => {
  handle(request).then(
    () => response.end(),
    (error: unknown) => response.writeHead(400, { "content-type": "text/plain" }).end(`${String(error)}\n`),
  );
});

new WebSocketServer({ server }).on("connection", (socket) => {
  const stream = new Duplex({
    objectMode: true,
    read: () => undefined,
    write(message, _, done) {
      socket.send(JSON.stringify(message));
      done();
    },
  });
  socket.on("message", (text: Buffer) => stream.push(JSON.parse(text.toString())));
  socket.on("close", () => stream.push(null)).on("error", console.error);
  backend.listen(stream);
});

await once(server.listen(0, "127.0.0.1"), "listening");
console.log(`ready http://127.0.0.1:${(server.address() as AddressInfo).port}`);
