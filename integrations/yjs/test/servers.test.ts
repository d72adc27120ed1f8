// Real Hocuspocus servers and clients, on a running cluster.
import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, mkdirSync, mkdtempSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { deserialize, serialize } from "node:v8";
import { HocuspocusProvider, HocuspocusProviderWebsocket } from "@hocuspocus/provider";
import WebSocket from "ws";
import * as Y from "yjs";
import type { Snapshot } from "../src/index.js";
import { bisect, brief, folder, program, stopping } from "./program.js";

const source = ["--cluster", join(folder, "cluster", "cluster.json")];

before(async () => {
  const cluster = spawn(program, ["up", "--dir", join(folder, "cluster"), "--nodes", "3"], { stdio: ["ignore", "pipe", "ignore"] });
  stopping.push(() => (cluster.kill(), once(cluster, "close")));
  await once(cluster.stdout, "data");
});

interface Running {
  port: string;
  /** Signals the server, or its whole process group, and waits until its recorder has gone too. */
  stop: (signal: NodeJS.Signals, whom?: "group") => Promise<unknown>;
}

async function serve(t: TestContext, name: string, env: NodeJS.ProcessEnv = {}): Promise<Running> {
  const script = fileURLToPath(new URL("server.js", import.meta.url));
  const spool = ["--spool", join(folder, "spools", name)];
  return start(t, [script, name, folder, program, ...source, ...spool], env);
}

async function start(t: TestContext, args: string[], env: NodeJS.ProcessEnv, cwd?: string): Promise<Running> {
  const child = spawn(process.execPath, args, { cwd, detached: true, env: { ...process.env, ...env } });
  const closed = once(child, "close");
  child.stderr.on("data", (text) => {
    t.diagnostic(String(text));
  });
  t.after(() => child.kill("SIGKILL"));
  const stop = (signal: NodeJS.Signals, whom?: "group") => (process.kill(whom ? -Number(child.pid) : Number(child.pid), signal), closed);
  let printed = "";
  child.stdout.on("data", (text) => (printed += String(text)));
  const port = () => /^\d+(?=\n)|(?<=ws:\/\/[\d.]+:)\d+(?=\D)/.exec(printed)?.[0]; // as server.js or Hocuspocus prints it
  await until(() => port() !== undefined);
  return { port: port() ?? "", stop };
}

async function until(done: () => boolean): Promise<void> {
  while (!done()) await setTimeout(10);
}

/** Returns a client's text, and a way to type that waits for the server's answer. */
async function open(t: TestContext, { port }: Running, room: string, { cursors = false } = {}) {
  const websocketProvider = new HocuspocusProviderWebsocket({
    url: `ws://127.0.0.1:${port}`,
    WebSocketPolyfill: WebSocket,
    onClose() {
      websocketProvider.destroy(); // it must not try again, since another program may get the port
    },
  });
  const provider = new HocuspocusProvider({ websocketProvider, name: room, ...(!cursors && { awareness: null }) });
  provider.attach();
  t.after(() => {
    provider.destroy();
    websocketProvider.destroy();
  });
  await until(() => provider.isSynced);
  const text = provider.document.getText("text");
  const type = async (words: string) => {
    for (const letter of words) text.insert(text.length, letter, { bold: letter > "m" });
    text.delete(0, 1);
    await until(() => !provider.hasUnsyncedChanges);
  };
  return { text, type, provider, websocketProvider };
}

const patience = { timeout: 120_000 };

test("two servers agree through a restart, and a slow stop of the whole group closes the logs", patience, async (t) => {
  const [a, b] = [await serve(t, "a"), await serve(t, "b", { STORE_MS: "4000" })];
  const [ann, bob] = [await open(t, a, "notes"), await open(t, b, "notes")];
  await Promise.all([ann.type("from ann. "), bob.type("from bob. ")]);
  await a.stop("SIGTERM", "group");
  await bob.type("while a is down. ");
  const again = await serve(t, "a");
  const cy = await open(t, again, "notes");
  await Promise.all([cy.type("from cy. "), bob.type("bob again. ")]);
  await until(() => cy.text.toJSON() === bob.text.toJSON());
  assert.equal(brief(bisect("notes", source)), "agree");
  await Promise.all([again.stop("SIGINT", "group"), b.stop("SIGTERM", "group")]);
  assert.equal(brief(bisect("notes", source)), "agree");
});

const inPackage = (path: string) => fileURLToPath(new URL(`../../${path}`, import.meta.url));

/** Makes an application of the guide's server, with this package and one of the installed Hocuspocuses. */
function installGuide(hocuspocus: string): string {
  const app = mkdtempSync(join(folder, "app-"));
  const modules = join(app, "node_modules");
  for (const path of ["package.json", "build/src"]) cpSync(inPackage(path), join(modules, "splitpoint-yjs", path), { recursive: true });
  mkdirSync(join(modules, "@hocuspocus"));
  symlinkSync(inPackage(`node_modules/${hocuspocus}`), join(modules, "@hocuspocus/server"));
  for (const name of ["ioredis", "yjs", "y-protocols", "splitpoint-node"]) symlinkSync(inPackage(`node_modules/${name}`), join(modules, name));
  symlinkSync(source[1] ?? "", join(app, "recorder.json"));
  const server = /```js\n(.*?)```/s.exec(readFileSync(inPackage("../../docs/yjs.md"), "utf8"))?.[1] ?? "";
  writeFileSync(join(app, "server.mjs"), server.replace("{ port:", '{ address: "127.0.0.1", port:'));
  return app;
}

/** CI skips nothing, and fails for want of it. */
const noRedis = spawnSync("redis-server", ["--version"]).status !== 0 && !process.env.CI && "redis-server isn't installed";

/** Starts a Redis, and gives ways to command it and to start the guide's server on it. */
async function startRedis(t: TestContext) {
  const dir = mkdtempSync(join(folder, "r")); // a socket's path must be short
  const socket = join(dir, "s");
  const redis = spawn("redis-server", ["--port", "0", "--unixsocket", socket, "--save", "", "--dir", dir], { stdio: "ignore" });
  await once(redis, "spawn");
  stopping.push(() => (redis.kill(), once(redis, "close")));
  await until(() => existsSync(socket));
  const command = (words: string) => execFileSync("redis-cli", ["-s", socket, ...words.split(" ")], { encoding: "utf8" });
  const run = (name: string, app: string) => start(t, ["server.mjs"], { SERVER_NAME: name, PORT: "0", REDIS_URL: socket, XDG_STATE_HOME: app, PATH: folder }, app);
  return { command, run };
}

// These two come before the tests that kill a recorder, after which no room with unlisted members agrees.
test("the guide's servers outlast a Redis that turns down reads and writes, and then catch up", { ...patience, skip: noRedis }, async (t) => {
  const { command, run } = await startRedis(t);
  const servers = await Promise.all([run("three", installGuide("hocuspocus-3")), run("four", installGuide("@hocuspocus/server"))]);
  const users = await Promise.all(servers.map((server) => open(t, server, "outage")));
  const timesTurnedDown = (name: string) => Number(new RegExp(`^cmdstat_${name}:.*rejected_calls=(\\d+)`, "m").exec(command("info commandstats"))?.[1]);
  command("config set maxmemory 1");
  command("acl setuser default -xread");
  command("client kill type normal");
  await Promise.all(users.map(({ type }, n) => type(`from ${n}, in the outage. `)));
  await until(() => ["xadd", "xread", "hset"].every((name) => timesTurnedDown(name) >= 2));
  command("config set maxmemory 0");
  command("acl setuser default +xread");
  await Promise.all(users.map(({ type }) => type("after it. ")));
  await until(() => new Set(users.map(({ text }) => text.toJSON())).size === 1);
  await Promise.all(servers.map(({ stop }) => stop("SIGTERM")));
  assert.equal(brief(bisect("outage", source)), "agree");
});

test("the guide's servers, on Hocuspocus 3 and 4 and a real Redis, share edits and cursors, and agree", { ...patience, skip: noRedis }, async (t) => {
  const { run } = await startRedis(t);
  const [three, four] = [installGuide("hocuspocus-3"), installGuide("@hocuspocus/server")];
  const servers = await Promise.all([run("old", three), run("new", four), run("late", four)]);

  const users: Awaited<ReturnType<typeof open>>[] = [];
  const cursorsOf = ({ provider }: (typeof users)[number]) => [...(provider.awareness?.getStates().values() ?? [])].map(({ cursor }) => String(cursor)).sort().join();
  for (const [n, server] of servers.entries()) {
    const user = await open(t, server, "shared", { cursors: true });
    user.provider.setAwarenessField("cursor", n);
    users.push(user);
    await user.type(`from ${n}. `);
    await until(() => users.every((each) => cursorsOf(each) === [...users.keys()].join())); // also those that were set before its server loaded the room
  }
  await Promise.all(users.map(({ type }) => type("at once. ")));
  await until(() => new Set(users.map(({ text }) => text.toJSON())).size === 1);
  users[1]?.provider.setAwarenessField("cursor", 7);
  await until(() => users.every((user) => cursorsOf(user) === "0,2,7"));

  // Without the package's word, a cursor would time out.
  const left = new Set<unknown>();
  users[2]?.provider.awareness?.on("change", ({ removed }: { removed: number[] }, origin: unknown) => removed.length > 0 && left.add(origin));
  for (const user of users.splice(0, 2)) user.websocketProvider.destroy();
  await until(() => users.every((user) => cursorsOf(user) === "2"));
  assert.deepEqual([...left], [users[0]?.provider]);
  await Promise.all(servers.map(({ stop }) => stop("SIGTERM")));
  assert.equal(brief(bisect("shared", source)), "agree");
});

test("a database that loses a write is named by the load that follows", patience, async (t) => {
  const stored: Snapshot[] = [];
  for (const name of ["first", "second", "third"]) {
    const server = await serve(t, name);
    await (await open(t, server, "lossy")).type(`on the ${name}. `);
    await server.stop("SIGTERM");
    stored.push(deserialize(readFileSync(join(folder, "lossy"))) as Snapshot);
    writeFileSync(join(folder, "lossy"), serialize({ ...stored.at(-1), state: stored[0]?.state }));
  }
  assert.match(brief(bisect("lossy", source)), /^split drift third-/);
});

test("a killed server leaves its logs open", patience, async (t) => {
  const [a, b] = [await serve(t, "c"), await serve(t, "d")];
  const [ann, bob] = [await open(t, a, "killed"), await open(t, b, "killed")];
  await ann.type("last words");
  await until(() => ann.text.toJSON() === bob.text.toJSON());
  await Promise.all([a.stop("SIGKILL"), b.stop("SIGTERM")]);
  assert.equal(brief(bisect("killed", source)), "refused unflushed");
});

test("a server stops while a peer's users go on typing, and stores what it got from them", patience, async (t) => {
  const [a, b] = [await serve(t, "e", { STORE_MS: "500" }), await serve(t, "f", { STORE_MS: "100000" })];
  const [ann, bob] = [await open(t, a, "busy"), await open(t, b, "busy")];
  const typing = setInterval(() => {
    bob.text.insert(0, "x");
  }, 10);
  t.after(() => {
    clearInterval(typing);
  });
  await until(() => ann.text.length > 20);
  await a.stop("SIGTERM");
  await b.stop("SIGKILL", "group");
  const stored = new Y.Doc();
  Y.applyUpdate(stored, (deserialize(readFileSync(join(folder, "busy"))) as Snapshot).state);
  assert.ok(stored.getText("text").length > 20);
});
