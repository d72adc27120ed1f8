import { randomUUID } from "node:crypto";
import { applyAwarenessUpdate, encodeAwarenessUpdate, type Awareness } from "y-protocols/awareness";

/** A room's way to tell the other servers of its cursors. Nothing on it needs to be kept. */
export interface PresenceChannel {
  /** It may return a promise, whose failure is reported. */
  send: (message: string) => unknown;
  close: () => unknown;
}

interface Message {
  /** Tells a server its own messages, which a channel may hand back. */
  from: string;
  /** An awareness update, in base64. */
  update: string;
  /** Its sender has just loaded the room, and asks who is there. */
  joins?: true;
}

interface Change {
  added: number[];
  updated: number[];
  removed: number[];
}

/**
 * Exchanges a document's awareness with other servers, until it is destroyed. Each speaks only for its own clients,
 * so a dead server's cursors time out everywhere. Peers' updates are applied under `peerOrigin`. It never rejects.
 */
export async function sharePresence(
  awareness: Awareness,
  peerOrigin: unknown,
  open: (receive: (message: string) => void) => PresenceChannel | Promise<PresenceChannel>,
  report: (error: unknown) => void,
): Promise<void> {
  const from = randomUUID();
  const ownClients = new Set<number>();
  const destroyed = new Promise((resolve) => {
    awareness.once("destroy", resolve);
  });
  let channel: PresenceChannel | undefined;

  const orReport = async (step: () => unknown) => {
    try {
      await step();
    } catch (error) {
      report(error);
    }
  };
  const tell = (clients: Iterable<number>, more: Pick<Message, "joins"> = {}) =>
    orReport(() => {
      const update = Buffer.from(encodeAwarenessUpdate(awareness, [...clients])).toString("base64");
      return channel?.send(JSON.stringify({ from, update, ...more } satisfies Message));
    });
  const hear = (text: string) => {
    const message = JSON.parse(text) as Message;
    if (message.from === from) return;
    applyAwarenessUpdate(awareness, Buffer.from(message.update, "base64"), peerOrigin);
    if (message.joins && ownClients.size > 0) void tell(ownClients);
  };

  awareness.on("update", ({ added, updated, removed }: Change, origin: unknown) => {
    const present = [...added, ...updated];
    if (origin === peerOrigin) {
      for (const client of [...present, ...removed]) ownClients.delete(client); // it has moved to that server
      return;
    }
    for (const client of present) ownClients.add(client);
    const changed = [...present, ...removed.filter((client) => ownClients.delete(client))];
    if (changed.length > 0) void tell(changed);
  });

  await orReport(async () => {
    const opened = (channel = await open((text) => void orReport(() => { hear(text); })));
    void tell(ownClients, { joins: true });
    await destroyed;
    channel = undefined;
    await opened.close();
  });
}
