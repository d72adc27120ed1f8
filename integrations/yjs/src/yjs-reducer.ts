#!/usr/bin/env node
import { Reducer } from "./reducer.js";
import { yjs } from "./yjs.js";

await new Reducer(yjs).serve(process.stdin, process.stdout);
