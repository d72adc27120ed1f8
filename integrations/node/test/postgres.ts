// A PostgreSQL server for one test, on a socket in a folder of its own.
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { chownSync, existsSync, mkdtempSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { until } from "./rig.js";

const debian = "/usr/lib/postgresql";
const programs = (existsSync(debian) ? readdirSync(debian) : []).map((version) => join(debian, version, "bin")).find((bin) => existsSync(join(bin, "initdb")));

/** CI skips nothing, and fails for want of it. */
export const noPostgres = programs === undefined && !process.env.CI && "Debian's PostgreSQL isn't installed";

const nobody = 65534;

export async function startPostgres(t: TestContext) {
  const dir = mkdtempSync("/tmp/pg"); // a socket's path must be short
  const isRoot = process.getuid?.() === 0; // which PostgreSQL refuses to be
  if (isRoot) chownSync(dir, nobody, nobody);
  const [options, data] = [{ cwd: dir, ...(isRoot && { uid: nobody, gid: nobody }) }, join(dir, "data")];
  const path = (name: string) => join(programs ?? "", name);
  execFileSync(path("initdb"), ["--no-sync", "--auth=trust", "--username=postgres", data], options);
  const server = spawn(path("postgres"), ["-D", data, "-k", dir, "-c", "listen_addresses="], { ...options, stdio: "ignore" });
  t.after(async () => {
    if (server.kill("SIGQUIT")) await once(server, "close");
    rmSync(dir, { recursive: true });
  });
  const url = `postgres://postgres@/postgres?host=${dir}`;
  const query = (sql: string) => spawnSync(path("psql"), [url, "-Atc", sql], { encoding: "utf8" }).stdout.trim();
  await until(() => query("SELECT 1") === "1");
  const signal = (name: "SIGSTOP" | "SIGCONT") => {
    server.kill(name);
    spawnSync("pkill", [`-${name}`, "--parent", String(server.pid)]); // each child leads a process group of its own
  };
  return { url, query, signal };
}
