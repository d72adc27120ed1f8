import { randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import * as hocuspocus from "@hocuspocus/server";
import type { beforeUnloadDocumentPayload, Extension, onLoadDocumentPayload, onStoreDocumentPayload } from "@hocuspocus/server";
import type * as Y from "yjs";
import type { Recorder } from "splitpoint-node";
import { Outbox, pauseAfter } from "./outbox.js";
import { sharePresence, type PresenceChannel } from "./presence.js";
import type { Event, Replica, ReplicaOptions, Snapshot } from "./replica.js";
import { recordUnder } from "./yjs.js";

export type { PresenceChannel };

/** A room's way to the other servers that have it loaded. */
export interface Channel {
  /** If it throws, or gives a promise that rejects, that is reported, and the event is sent again. */
  send: (event: Event) => unknown;
  /** Is called once the document is unloaded, and its events are sent. */
  close: () => unknown;
}

export interface SplitpointOptions extends Pick<ReplicaOptions, "onError"> {
  /** It is closed with the server. */
  recorder: Recorder;
  /** Begins the names of this server's replicas. Each load of a document is a new one. */
  server: string;
  /** These take the place of the Database extension's. */
  fetch: (room: string) => Promise<Snapshot | undefined | null>;
  store: (room: string, snapshot: Required<Snapshot>) => Promise<void>;
  /**
   * Takes the place of the Redis extension. `receive` must get all that other servers send,
   * and have sent since the snapshot was stored. Older events and repeats do no harm.
   */
  connect?: (room: string, receive: (event: Event) => void) => Channel;
  /**
   * Carries cursors and other awareness between servers. `receive` should get what the others send from the time that
   * this resolves. Its own messages do no harm, and a lost one is made up for when clients renew theirs.
   */
  presence?: (room: string, receive: (message: string) => void) => PresenceChannel | Promise<PresenceChannel>;
}

/** Hocuspocus 4 made each origin an object with a `source`. */
const hasSources = "isTransactionOrigin" in hocuspocus;

const isFromClient = (origin: unknown): boolean =>
  hasSources ? hocuspocus.isTransactionOrigin(origin) && origin.source === "connection" : origin instanceof hocuspocus.Connection;

/** Hocuspocus schedules a store for an update of any other origin, and never unloads a document while one is due. */
const peerOrigin = hasSources ? { source: "redis" } : "__hocuspocus__redis__origin__";

type Storing = Pick<onStoreDocumentPayload, "document" | "documentName">;

/** How long a server that stops waits for its events to be sent. */
const lastSendingMs = 10_000;

/** A Hocuspocus extension that loads, records and stores each document. */
export class Splitpoint implements Extension {
  readonly #options: SplitpointOptions;
  readonly #replicas = new WeakMap<Y.Doc, Replica>();
  /** The documents that peers have changed since this server stored them. */
  readonly #overtaken = new WeakSet<Y.Doc>();
  /** The channels of unloaded documents, until they are closed. */
  readonly #closing = new Set<Promise<unknown>>();

  constructor(options: SplitpointOptions) {
    this.#options = options;
    options.recorder.promiseToOpen();
  }

  async onLoadDocument({ document, documentName: room, instance }: onLoadDocumentPayload): Promise<void> {
    // Hocuspocus 3 never destroys a document whose load a hook has failed.
    instance.loadingDocuments.get(room)?.catch(() => {
      document.destroy();
    });
    const { recorder, server, fetch, connect, presence, onError } = this.#options;
    const unsent: Event[] = []; // loading can write an event, and so can the first to arrive
    let send = (event: Event): void => void unsent.push(event);
    const name = `${server}-${randomUUID().slice(-12)}`;
    const start = (await fetch(room)) ?? undefined;
    await recorder.open(room, name); // last, so that no failure leaves its log open
    const replica = recordUnder(peerOrigin, document, {
      room,
      name,
      recorder,
      onError,
      start,
      // Hocuspocus applies, with no origin, any document that a hook returns for the load.
      isClient: (origin) => isFromClient(origin) || (document.isLoading && !origin),
      send: (event) => {
        send(event);
      },
    });
    this.#replicas.set(document, replica);
    document.on("update", (_, origin) => {
      if (origin === peerOrigin) this.#overtaken.add(document);
    });
    const channel = connect?.(room, (event) => {
      replica.receive(event);
    });
    const outbox = channel && new Outbox((event) => channel.send(event), this.#report);
    send = (event) => outbox?.add(event);
    unsent.splice(0).forEach(send);
    document.once("destroy", () => {
      if (outbox) this.#closeOnceSent(outbox, channel);
    });
    // A document loads, and is edited, whatever becomes of its cursors.
    if (presence) void sharePresence(document.awareness, peerOrigin, (receive) => presence(room, receive), this.#report);
  }

  #closeOnceSent(outbox: Outbox, channel: Channel): void {
    const closing = outbox.drained().then(() => channel.close()).catch(this.#report).finally(() => this.#closing.delete(closing));
    this.#closing.add(closing);
  }

  /** Hocuspocus 4 keeps a document that it couldn't store. Hocuspocus 3 would end the process, so there it is tried until it succeeds. */
  async onStoreDocument(payload: Storing): Promise<void> {
    for (let failures = 1; ; failures++) {
      try {
        await this.#store(payload);
        return;
      } catch (error) {
        if (hasSources) throw error;
        if (failures === 1) this.#report(error);
        await pauseAfter(failures);
      }
    }
  }

  async #store({ document, documentName }: Storing): Promise<void> {
    const replica = this.#replicas.get(document);
    if (!replica) return;
    this.#overtaken.delete(document);
    await this.#options.store(documentName, replica.save());
  }

  /** This server's last store may have overwritten a peer's that held more. A failure must not keep the document loaded. */
  async beforeUnloadDocument(payload: beforeUnloadDocumentPayload): Promise<void> {
    if (!this.#overtaken.has(payload.document)) return;
    await payload.document.saveMutex.runExclusive(() => this.#store(payload)).catch(this.#report);
  }

  readonly #report = (error: unknown): void => {
    const { onError = process.emitWarning.bind(process) } = this.#options;
    onError(error instanceof Error ? error : new Error(String(error)));
  };

  async onDestroy(): Promise<void> {
    const patience = new AbortController();
    const giveUp = () => { this.#report(new Error(`the server stops with unsent events in ${this.#closing.size} documents`)); };
    await Promise.race([Promise.all(this.#closing), setTimeout(lastSendingMs, undefined, { signal: patience.signal }).then(giveUp)]);
    patience.abort();
    await this.#options.recorder.close();
  }
}
