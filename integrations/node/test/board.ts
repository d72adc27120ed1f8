// A board of cards, under Redux Toolkit and under a reducer that spreads. Run as a program, it serves the one that is named.
import { fileURLToPath } from "node:url";
import { combineReducers, createSlice, type PayloadAction, type UnknownAction } from "@reduxjs/toolkit";
import { serveImmutableReducer } from "../src/index.js";

export interface Card {
  title: string;
  votes: number;
  done: boolean;
  labels: string[];
  /** A card that must be done first. */
  after?: string;
}

export interface Board {
  cards: Record<string, Card>;
  columns: Record<string, string[]>;
  name: string | null;
}

export interface Root {
  board: Board;
  chat: string[];
}

export const keys = ["board.cards.*", "board.columns", "chat"];

export const newCard = (title: string, after?: string): Card => ({ title, votes: 0, done: false, labels: ["new"], ...(after && { after }) });

export function newRoot(cards: number): Root {
  const ids = Array.from({ length: cards }, (_, n) => `c${n}`);
  const entries = ids.map((id, n): [string, Card] => [id, newCard(`A title of ordinary length, for card number ${n}`, n % 5 === 4 ? ids[n - 1] : undefined)]);
  return { board: { cards: Object.fromEntries(entries), columns: { todo: ids, doing: [] }, name: null }, chat: [] };
}

const board = createSlice({
  name: "board",
  initialState: newRoot(0).board,
  reducers: {
    add({ cards, columns }, { payload: { id, title } }: PayloadAction<{ id: string; title: string }>) {
      cards[id] = newCard(title);
      columns.todo?.push(id);
    },
    vote({ cards }, { payload: id }: PayloadAction<string>) {
      if (cards[id]) cards[id].votes++;
    },
    rename({ cards }, { payload: { id, title } }: PayloadAction<{ id: string; title: string }>) {
      if (cards[id]) cards[id].title = title;
    },
    remove({ cards }, { payload: id }: PayloadAction<string>) {
      Reflect.deleteProperty(cards, id);
    },
    /** It reads a card that the payload doesn't name. */
    finish({ cards }, { payload: id }: PayloadAction<string>) {
      const card = cards[id];
      if (card && (card.after === undefined || cards[card.after]?.done)) card.done = true;
    },
    /** It reads such a card from Immer's copy, where nothing can see that. */
    inherit({ cards }, { payload: id }: PayloadAction<string>) {
      const card = cards[id];
      if (!card) return;
      card.votes++;
      card.votes += cards[card.after ?? ""]?.votes ?? 0;
    },
    /** It reads a card from the copy, under a name that it works out. */
    follow({ cards }, { payload: id }: PayloadAction<string>) {
      const card = cards[id];
      if (!card) return;
      card.votes++;
      card.votes += cards[`c${Number(id.slice(1)) + 1}`]?.votes ?? 0;
    },
    /** It counts the copy. */
    census({ cards }, { payload: id }: PayloadAction<string>) {
      const card = cards[id];
      if (!card) return;
      card.votes++;
      card.done = Object.keys(cards).length === 10;
    },
    move({ columns }, { payload: id }: PayloadAction<string>) {
      columns.todo = columns.todo?.filter((other) => other !== id) ?? [];
      columns.doing?.push(id);
    },
    sweep({ cards }) {
      for (const [id, card] of Object.entries(cards)) if (card.done) Reflect.deleteProperty(cards, id);
    },
    count(state) {
      state.name = `${Object.keys(state.cards).length} cards`;
    },
    /** It goes by the order in which cards were added, which no record keeps. */
    newest(state) {
      state.name = Object.keys(state.cards).at(-1) ?? null;
    },
    /** Its count makes no difference on a board with cards, and so isn't listed there. */
    claimEmpty(state, { payload }: PayloadAction<string>) {
      if (Object.keys(state.cards).length === 0) state.name = payload;
    },
    /** It counts Immer's copy, where nothing can see that. */
    addFirst({ cards }, { payload: id }: PayloadAction<string>) {
      cards[id] = newCard("later");
      if (Object.keys(cards).length === 1) cards[id] = newCard("first");
    },
    /** It reads one card or another from the copy. */
    either({ cards }, { payload: id }: PayloadAction<string>) {
      const card = cards[id];
      if (!card) return;
      card.votes++;
      if (!cards.n && cards.c0) card.done = true;
    },
    christen(state, { payload }: PayloadAction<string>) {
      if (state.name !== null) throw new Error("it has a name");
      state.name = payload;
    },
  },
});

const chat = createSlice({ name: "chat", initialState: [] as string[], reducers: { say: (lines, { payload }: PayloadAction<string>) => [...lines, payload] } });

export const actions = { ...board.actions, ...chat.actions };

export type Reduce = (state: Root, action: UnknownAction) => Root;

export const toolkit: Reduce = combineReducers({ board: board.reducer, chat: chat.reducer });

/** Votes without Immer. */
export const spreading: Reduce = (state, action) => {
  if (!actions.vote.match(action)) return toolkit(state, action);
  const card = state.board.cards[action.payload];
  return card ? { ...state, board: { ...state.board, cards: { ...state.board.cards, [action.payload]: { ...card, votes: card.votes + 1 } } } } : state;
};

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveImmutableReducer(process.argv[2] === "spreading" ? spreading : toolkit, keys);
