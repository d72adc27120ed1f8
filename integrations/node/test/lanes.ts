// Reducers that go by what JSON doesn't hold. Run as a program, it serves the one that its argument names.
import { fileURLToPath } from "node:url";
import { Deferred, serveImmutableReducer, serveReducer, type Reducer } from "../src/index.js";

export interface Card {
  title: string;
  due?: number;
}

export interface Board {
  lanes: Record<string, Card[]>;
  selected?: Card;
  edits: number;
}

export interface Move {
  does: "add" | "select" | "drop selected" | "save" | "advance" | "spend";
  card?: Card;
}

export const keys = ["lanes.doing", "lanes.done", "lanes.todo"];

export const first = (): Board => ({ lanes: { todo: [], doing: [], done: [] }, edits: 0 });

export function immutable(board: Board, { does, card }: Move): Board {
  const { lanes, selected, edits } = board;
  const todo = lanes.todo ?? [];
  switch (does) {
    case "add":
      return { ...board, lanes: { ...lanes, todo: [...todo, card as Card] } };
    case "select":
      return { ...board, selected: todo[0] };
    case "drop selected":
      return { ...board, lanes: { ...lanes, todo: todo.filter((other) => other !== selected) } };
    case "save":
      return Object.keys(card ?? {}).length === Object.keys(todo[0] ?? {}).length ? board : { ...board, edits: edits + 1 };
    case "advance":
      return { ...board, lanes: { ...lanes, todo: [], [Object.keys(lanes)[Object.keys(lanes).indexOf("todo") + 1] ?? "todo"]: todo } };
    case "spend":
      if (todo.length < 2) throw new Deferred("it takes two cards");
      return { ...board, edits: edits + 1 };
  }
}

/** Keeps each of a board's fields as a key. */
export const keyedBy = (reduce: typeof immutable): Reducer<Move> => ({ payload }, state) => {
  const board = { lanes: state.get("lanes"), selected: state.get("selected"), edits: state.get("edits") } as Board;
  for (const [key, value] of Object.entries(reduce(board, payload))) state.set(key, value);
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await (process.argv[2] === "keyed" ? serveReducer(keyedBy(immutable)) : serveImmutableReducer(immutable, keys));
