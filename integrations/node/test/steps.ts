// A reducer under Redux Toolkit whose actions are small programs, so that a random action is a random reducer. Run as a program, it serves itself.
import { fileURLToPath } from "node:url";
import { combineReducers, createEntityAdapter, createSlice, current, type PayloadAction, type UnknownAction } from "@reduxjs/toolkit";
import { produce } from "immer";
import { Rejected, serveImmutableReducer } from "../src/index.js";

interface Card { votes: number; parent: number; price: number }

const todos = createEntityAdapter<{ id: string; n: number }>({ sortComparer: (a, b) => a.id.localeCompare(b.id) });

const newTable = () => ({ title: 0, cards: {} as Record<string, Card | null>, users: {} as Record<string, number>, ui: { seen: 0, first: "" }, todos: todos.getInitialState() });

type Table = ReturnType<typeof newTable>;

export const keys = ["table.cards.*", "table.users.*", "table.ui", "table.todos.entities.*", "table.todos.ids", "chat"];

export const places = 4;
const name = (place: number) => `c${place % places}`;
const present = ({ cards }: Table) => Object.values(cards).filter((card) => card !== null);

/** One that gives false ends its action. */
const steps = {
  add: ({ cards }, a, b) => void (cards[name(a)] ??= { votes: 0, parent: b, price: [19.99, 0.7, 9.99, 0.1][a] ?? 0 }),
  addIfNew: ({ cards }, a, b) => name(a) in cards || (cards[name(a)] = { price: 1, votes: 0, parent: b }),
  remove: ({ cards }, a) => Reflect.deleteProperty(cards, name(a)),
  bury: ({ cards }, a) => void (cards[name(a)] = null),
  vote({ cards }, a, b) {
    const card = cards[name(a)];
    if (card) card.votes += b;
  },
  voteUp({ cards }, a) {
    const parent = cards[name(cards[name(a)]?.parent ?? 0)];
    if (parent) parent.votes++;
  },
  ifHas: ({ cards }, a) => Boolean(cards[name(a)]),
  ifLacks: ({ cards }, a) => !cards[name(a)],
  ifFewer: ({ cards }, a) => Object.keys(cards).length <= a,
  ifUser: ({ users }, a) => Object.hasOwn(users, name(a)),
  count: (table) => void (table.ui.seen = present(table).length),
  sum: (table) => void (table.ui.seen = present(table).reduce((sum, { price }) => sum + price, 0)),
  first: ({ cards, ui }) => void (ui.first = Object.keys(cards)[0] ?? ""),
  /** It ends only if a card that was counted can be found. */
  passTurn(table, a) {
    if (present(table).length === 0) return;
    for (table.title = a; !table.cards[name(table.title)]; ) table.title++;
  },
  cascade({ cards }, a) {
    for (const [id, card] of Object.entries(cards)) if (card?.parent === a) Reflect.deleteProperty(cards, id);
  },
  clear: (table) => void (table.cards = {}),
  peek: (table) => void (table.ui.seen = Object.keys(current(table).users).length),
  user: ({ users }, a, b) => void (users[name(a)] = Math.max(users[name(a)] ?? 0, b)),
  retitle: (table, a) => void (table.title += a),
  todo: (table, a, b) => todos.upsertOne(table.todos, { id: name(a), n: b }),
  done: (table, a) => todos.removeOne(table.todos, name(a)),
  demand({ cards }, a) {
    if (!cards[name(a)]) throw new Rejected("no such card");
  },
  stumble: ({ cards }, a) => (cards[name(a)] as Card).votes++,
} satisfies Record<string, (table: Table, a: number, b: number) => unknown>;

export type Step = [keyof typeof steps, number, number];
export const stepNames = Object.keys(steps) as Step[0][];

function perform(table: Table, program: Step[]): void {
  for (const [step, a, b] of program) if ((steps[step] as (...args: [Table, number, number]) => unknown)(table, a, b) === false) return;
}

const slice = createSlice({ name: "table", initialState: newTable, reducers: { toolkit: (table, { payload }: PayloadAction<Step[]>) => { perform(table, payload); } } });

export const styles = ["table/toolkit", "immer", "spread", "watchful", "say"];

function table(state = newTable(), action: UnknownAction): Table {
  const program = action.payload as Step[];
  if (action.type === "immer") return produce(state, (draft) => { perform(draft, program); });
  if (action.type === "spread") return program.reduce((next, [, a, b]) => ({ ...next, users: { ...next.users, [name(a)]: (next.users[name(a)] ?? 0) + b } }), state);
  if (action.type !== "watchful") return slice.reducer(state, action);
  const next = slice.reducer(state, slice.actions.toolkit(program)); // as a reducer that wraps another does
  return next !== state && Object.keys(next.cards).length === 0 ? { ...next, title: next.title + 1 } : next;
}

const chat = (lines: number[] = [], action: UnknownAction): number[] => (action.type === "say" ? [...lines, (action.payload as Step[]).length].sort() : lines);

export const reducer = combineReducers({ table, chat });
export type Root = ReturnType<typeof reducer>;

if (process.argv[1] === fileURLToPath(import.meta.url)) await serveImmutableReducer(reducer, keys);
