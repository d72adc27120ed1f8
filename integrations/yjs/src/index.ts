export type { Document, Library } from "./document.js";
export { Recorder, type RecorderOptions, type Saved, type Sink } from "splitpoint-node";
export { Reducer } from "./reducer.js";
export { Replica, type Event, type ReplicaOptions, type Snapshot } from "./replica.js";
export { recordYjs, yjs, type YjsOptions } from "./yjs.js";
