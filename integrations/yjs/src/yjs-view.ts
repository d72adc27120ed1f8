// A document's content as JSON, in which reports look for the paths that differ.
import * as Y from "yjs";
import { toText } from "./document.js";

type Shared = Y.AbstractType<unknown>;

/** A document that was loaded from an update doesn't know the types of its roots, so this goes by their items. */
export const viewOf = (doc: Y.Doc): Record<string, unknown> => Object.fromEntries(Array.from(doc.share, ([name, type]) => [name, viewOfType(type as Shared)]));

function viewOfType(type: Shared): unknown {
  const live = Array.from(type._map).filter(([, item]) => !item.deleted);
  const fields = Object.fromEntries(live.map(([name, item]) => [name, viewOfValue(item.content.getContent().at(-1))]));
  const items = viewOfItems(type);
  if (type instanceof Y.XmlElement) return { name: type.nodeName, attributes: fields, children: items };
  if (items.length === 0) return type instanceof Y.Map || live.length > 0 ? fields : [];
  return live.length > 0 ? { attributes: fields, children: items } : items;
}

/** Gives a plain text as it is. Formats and embeds make a list of it. */
function viewOfItems(type: Shared): string | unknown[] {
  const items: unknown[] = [];
  let text = "";
  const endText = () => {
    if (text !== "") items.push(text);
    text = "";
  };
  for (let item = type._start; item; item = item.right) {
    const { content, deleted } = item;
    if (deleted) continue;
    if (content instanceof Y.ContentString) {
      text += content.str;
      continue;
    }
    endText();
    if (content instanceof Y.ContentFormat) items.push({ [content.key]: viewOfValue(content.value) });
    else for (const value of content.getContent()) items.push(viewOfValue(value));
  }
  if (items.length === 0 && text !== "") return text;
  endText();
  return items;
}

function viewOfValue(value: unknown): unknown {
  if (value instanceof Y.AbstractType) return viewOfType(value as Shared);
  if (value instanceof Y.Doc) return { guid: value.guid };
  if (value instanceof Uint8Array) return toText(value);
  if (typeof value === "bigint" || (typeof value === "number" && !Number.isFinite(value))) return String(value);
  if (typeof value !== "object" || value === null) return value ?? null;
  return Array.isArray(value) ? value.map(viewOfValue) : Object.fromEntries(Object.entries(value).map(([name, field]) => [name, viewOfValue(field)]));
}
