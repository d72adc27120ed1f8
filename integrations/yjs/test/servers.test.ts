// Real Hocuspocus servers and clients, on a running cluster.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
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
  const child = spawn(process.execPath, [script, name, folder, program, ...source, ...spool], { detached: true, env: { ...process.env, ...env } });
  const closed = once(child, "close");
  child.stderr.on("data", (text) => {
    t.diagnostic(String(text));
  });
  t.after(() => child.kill("SIGKILL"));
  const stop = (signal: NodeJS.Signals, whom?: "group") => (process.kill(whom ? -Number(child.pid) : Number(child.pid), signal), closed);
  return { port: String(await once(child.stdout, "data")).trim(), stop };
}

async function until(done: () => boolean): Promise<void> {
  while (!done()) await setTimeout(10);
}

/** Returns a client's text, and a way to type that waits for the server's answer. */
async function open(t: TestContext, { port }: Running, room: string): Promise<{ text: Y.Text; type: (words: string) => Promise<void> }> {
  const websocketProvider = new HocuspocusProviderWebsocket({
    url: `ws://127.0.0.1:${port}`,
    WebSocketPolyfill: WebSocket,
    onClose() {
      websocketProvider.destroy(); // it must not try again, since another program may get the port
    },
  });
  const provider = new HocuspocusProvider({ websocketProvider, name: room, awareness: null });
  provider.attach();
  t.after(() => {
    websocketProvider.destroy();
  });
  await until(() => provider.isSynced);
  const text = provider.document.getText("text");
  const type = async (words: string) => {
    for (const letter of words) text.insert(text.length, letter, { bold: letter > "m" });
    text.delete(0, 1);
    await until(() => !provider.hasUnsyncedChanges);
  };
  return { text, type };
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
