import type { ServerMessage } from "./protocol.js";

/**
 * A resume that was split into several messages gets several answers, at different versions. From the first of them,
 * this withholds all messages until the last, so that the results return at one version.
 */
export class ResumeBuffer {
  readonly #messages: ServerMessage[] = [];
  readonly #answeredIds = new Set<number>();

  addMessage(message: ServerMessage): void {
    this.#messages.push(message);
    if (message.type === "subscribed") for (const { id } of message.results ?? []) this.#answeredIds.add(id);
    else if ("id" in message && message.id !== undefined) this.#answeredIds.add(message.id);
  }

  /** `resumingIds` are the subscriptions whose resume no message that was taken has answered. */
  takeMessages(resumingIds: readonly number[]): ServerMessage[] {
    if (this.#messages[0]?.type === "subscribed" && resumingIds.some((id) => !this.#answeredIds.has(id))) return [];
    this.#answeredIds.clear();
    return this.#messages.splice(0);
  }
}
