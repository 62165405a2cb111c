/**
 * Makes overlapping one-shot queries resolve in version order.
 *
 * A request whose answer is below a resolved one is repeated. Other answers wait meanwhile, since a faster query that is
 * polled would otherwise overtake every repetition. Answers that arrive in order do not wait.
 */

import { type LogVersion, compareVersions } from "./protocol.js";
import type { SeenVersion } from "./seen-version.js";

/** The longest wait for a call's first repetition, which may hang. It doubles with each further one. */
const REPETITION_WAIT_INITIAL_MS = 2_000;

export class AnswerOrder {
  readonly #seenVersion: SeenVersion;
  #lastResolved: LogVersion | undefined;
  /** The timers of the repetitions that other answers wait for. */
  readonly #awaitedRepetitions = new Set<ReturnType<typeof setTimeout>>();
  readonly #waitingAnswers: { answer: LogVersion; resolve: () => void }[] = [];

  constructor(seenVersion: SeenVersion) {
    this.#seenVersion = seenVersion;
  }

  /** `requestAnswer` must request a version at or above `SeenVersion.highest`, which each resolved answer raises. */
  async fetchOrderedAnswer<Answer extends LogVersion>(requestAnswer: () => Promise<Answer>): Promise<Answer> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const endRepetition = () => {
      if (timer !== undefined) this.#awaitedRepetitions.delete(timer);
      clearTimeout(timer);
      this.#resolveWaitingAnswers();
    };
    for (let waitMs = REPETITION_WAIT_INITIAL_MS; ; waitMs *= 2) {
      const resolvedBeforeRequest = this.#lastResolved;
      const answer = await requestAnswer().catch((error: unknown) => {
        endRepetition();
        throw error;
      });
      if (this.#lastResolved === resolvedBeforeRequest || !this.#isBelowResolved(answer)) {
        // It runs after the `await` has started, so that all callers continue in the order of the `resolve` calls.
        void Promise.resolve().then(endRepetition);
        await new Promise<void>((resolve) => this.#waitingAnswers.push({ answer, resolve }));
        return answer;
      }
      endRepetition();
      timer = setTimeout(endRepetition, waitMs);
      this.#awaitedRepetitions.add(timer);
    }
  }

  #isBelowResolved({ log_tag, version }: LogVersion): boolean {
    const resolved = this.#lastResolved;
    return resolved !== undefined && resolved.log_tag === log_tag && compareVersions(version, resolved.version) < 0;
  }

  #resolveWaitingAnswers(): void {
    if (this.#awaitedRepetitions.size > 0) return;
    this.#waitingAnswers.sort((left, right) => compareVersions(left.answer.version, right.answer.version));
    for (const { answer, resolve } of this.#waitingAnswers.splice(0)) {
      this.#lastResolved = { log_tag: answer.log_tag, version: answer.version };
      this.#seenVersion.recordOneShotVersion(this.#lastResolved);
      resolve();
    }
  }
}
