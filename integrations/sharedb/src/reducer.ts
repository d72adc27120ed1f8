import { serveReducer } from "splitpoint-node";
import { replay } from "./wiring.js";

await serveReducer(replay);
