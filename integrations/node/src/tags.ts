import { hostname } from "node:os";

/** Says where replicas run, as `{ arch: "arm64" }` does. A report shows those that differ among the replicas of a split. */
export type Tags = Record<string, string>;

/** As history.MaxTagsBytes: names and values, and 2 bytes more for each tag. */
const maxTagsBytes = 512;

/** Keeps odd surroundings from using that up. */
const longestOwnTag = 64;

/** Node's names for the architectures that Go calls otherwise, so that replicas in the two languages don't seem to differ. */
const goArchitectures: Tags = { x64: "amd64", ia32: "386" };

function ownTags(): Tags {
  const tags: Tags = { host: hostname(), arch: goArchitectures[process.arch] ?? process.arch, runtime: `node${process.versions.node}` };
  if (typeof Intl === "object") {
    const { timeZone, locale } = Intl.DateTimeFormat().resolvedOptions() as { timeZone?: string; locale: string };
    Object.assign(tags, { time_zone: timeZone ?? "", locale });
  }
  return Object.fromEntries(Object.entries(tags).map(([name, value]) => [name, value.slice(0, longestOwnTag)]));
}

/** Returns this process's tags and some more, as the JSON for `record`. It throws for any that `record` would refuse to start with. */
export function tagsText(given: Tags = {}): string {
  const tags = Object.entries<unknown>({ ...ownTags(), ...given }).filter(([, value]) => value !== "");
  let bytes = 0;
  for (const [name, value] of tags) {
    if (name === "" || typeof value !== "string") throw new TypeError(`tag ${JSON.stringify(name)} needs a name, and a string as its value`);
    bytes += Buffer.byteLength(name) + Buffer.byteLength(value) + 2;
  }
  if (bytes > maxTagsBytes) throw new RangeError(`tags of ${String(bytes)} bytes are past the limit of ${String(maxTagsBytes)}`);
  return JSON.stringify(Object.fromEntries(tags));
}
