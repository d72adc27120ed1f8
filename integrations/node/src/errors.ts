export const toError = (thrown: unknown): Error => (thrown instanceof Error ? thrown : new Error("something that is no Error was thrown", { cause: thrown }));
