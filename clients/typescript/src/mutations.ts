/**
 * The pending calls of `mutate`.
 *
 * The client subscribes to the built-in query `livejoin.mutations`, which has a row for each of its commits of the last 5
 * minutes. All results of a message are at one version, so that row arrives together with the commit's changes. A result shows a
 * mutation's edits exactly if its version is known to be below the commit's.
 */

import type { ClaimsHash } from "./claims.js";
import { LiveError } from "./error.js";
import type { Edit } from "./optimistic-rows.js";
import { MUTATION_QUERY, compareVersions, findHighestVersion, serializeParams } from "./protocol.js";
import type { EditQuery } from "./row-editor.js";
import type { ResultStore } from "./store.js";
import type { Unsubscribe, Version } from "./types.js";

/** A `live` result has every commit that is 2 s old. So a round trip that starts this long after a commit ends with its row. */
const CONFIRMATION_TIMEOUT_MS = 3_000;

/** It doubles after each round trip that exceeds it, since the network itself may be that slow. */
const ROUND_TRIP_MAX_INITIAL_MS = 1_000;

/** How long the log keeps a row at least. After that, its absence proves nothing. */
const ID_RETENTION_MS = 300_000;

/** The subscription outlives the last mutation by this long, so that a series of edits needs only one. */
const SUBSCRIPTION_RETENTION_MS = 60_000;

const UNKNOWN_CLAIMS_HASH = "";

export interface MutateOptions<Value> {
  /** Declares how the write will change the results. It is called once, before `send`. */
  readonly optimistic?: (editQuery: EditQuery) => void;
  /** Makes the backend commit one transaction with `mutationId`. It must reject if that has failed. */
  readonly send: (mutationId: string) => Promise<Value>;
}

interface Mutation {
  readonly sequence: number;
  edits: readonly Edit[];
  /** The claims at its start, or of the token that was being requested. */
  claimsHash: ClaimsHash | undefined;
  readonly expiryTimer: ReturnType<typeof setTimeout>;
  readonly startedAt: number;
  readonly resolve: () => void;
  readonly reject: (error: unknown) => void;
  /** The newest version that is known to lack the commit. */
  absentVersion: Version | undefined;
  commitVersion?: Version;
  /** The newest timeline that is known to have the commit. A higher version on a later one proves nothing. */
  provenTimeline?: number;
  isSent?: boolean;
  confirmationTimer?: ReturnType<typeof setTimeout>;
  isAwaitingRoundTrip?: boolean;
  /** A longer round trip may have waited behind a download, during which a gateway sends neither updates nor `stale`. */
  roundTripMaxMs: number;
}

interface MutationCallbacks {
  /** Must call `advanceMutations`, and notify the listeners. */
  readonly finishChange: () => void;
  readonly canConfirmCommits: () => boolean;
  /** `handleRoundTripStart` must follow it, at the latest after the next connection opens. */
  readonly startRoundTrip: () => void;
}

export class PendingMutations {
  readonly #store: ResultStore;
  readonly #callbacks: MutationCallbacks;
  readonly #mutations = new Set<Mutation>();
  /** The unanswered ones of the current connection, each with the mutations that awaited one at its start. */
  readonly #roundTrips: { startedAt: number; mutations: Mutation[] }[] = [];
  #clientId: string | undefined;
  #nextSequence = 1;
  #unsubscribe: Unsubscribe | undefined;
  #unsubscribeTimer: ReturnType<typeof setTimeout> | undefined;
  /** Without the subscription's rows, nothing tells when an edit has to end, so none is shown. */
  #hasFailedSubscription = false;

  constructor(store: ResultStore, callbacks: MutationCallbacks) {
    this.#store = store;
    this.#callbacks = callbacks;
    store.listEdits = (query, version, isShown) => this.#listEdits(query, version, isShown);
    store.hasEdits = (query) => [...this.#mutations].some(({ edits }) => edits.some((edit) => edit.query === query));
  }

  runMutation<Value>({ optimistic, send }: MutateOptions<Value>, claimsHash: ClaimsHash | undefined): Promise<Value> {
    const sequence = this.#nextSequence++;
    const id = `${(this.#clientId ??= createUuid())}:${sequence}`;
    const edits: Edit[] = [];
    optimistic?.((query, editRows) => {
      edits.push({ id: `optimistic:${sequence}:${edits.length}`, query, editRows: editRows as Edit["editRows"] });
    });
    clearTimeout(this.#unsubscribeTimer);
    this.#unsubscribe ??= this.#store.addListener(MUTATION_QUERY, this.#formatParams(), () => undefined);
    return new Promise((resolve, reject) => {
      const response = Promise.resolve().then(() => send(id));
      const absentVersion = this.#store.findKnownVersion();
      const handleExpiry = () => {
        if (!this.#isCommitProven(mutation)) this.#rejectAsUnknown(mutation, "its id may have expired");
        this.#callbacks.finishChange();
      };
      const startedAt = Date.now();
      const mutation: Mutation = {
        sequence,
        edits,
        claimsHash,
        expiryTimer: setTimeout(handleExpiry, ID_RETENTION_MS),
        startedAt,
        roundTripMaxMs: ROUND_TRIP_MAX_INITIAL_MS,
        absentVersion,
        resolve: () => resolve(response),
        reject,
      };
      this.#mutations.add(mutation);
      const handleSent = () => {
        mutation.isSent = true;
        if (this.#mutations.has(mutation)) this.#scheduleRoundTrip(mutation);
      };
      const handleFailure = (error: unknown) => this.#removeMutation(mutation).reject(error);
      void response.then(handleSent, handleFailure).then(this.#callbacks.finishChange);
      this.#callbacks.finishChange();
    });
  }

  /** Applies the subscription's rows to the mutations, and the mutations to the results. */
  advanceMutations(): void {
    if (!this.#unsubscribe) return;
    const { rows, error } = this.#store.getResult(MUTATION_QUERY, this.#formatParams());
    const version = this.#store.getResultVersion(MUTATION_QUERY, this.#formatParams());
    this.#hasFailedSubscription = error !== undefined;
    for (const mutation of this.#mutations) {
      const row = rows?.find(({ sequence }) => sequence === mutation.sequence);
      if (row) mutation.commitVersion = [Number(row.timeline), Number(row.position)];
      else if (version) this.#recordAbsence(mutation, version);
      if (row) mutation.provenTimeline = version?.[0];
      if (mutation.commitVersion) this.#store.storedResults.recordWrite(mutation.commitVersion);
    }
    this.#store.publishAllRows();
    for (const mutation of this.#mutations) {
      const { isSent, commitVersion } = mutation;
      if (!isSent || !commitVersion || !this.#isCommitProven(mutation)) continue;
      if (!this.#store.hasRowsBelow(commitVersion)) this.#removeMutation(mutation).resolve();
    }
  }

  /** The token that `refreshToken` requests may be another user's, so it must not be attributed to earlier mutations. */
  handleRefreshRequest(): void {
    for (const mutation of this.#mutations) mutation.claimsHash ??= UNKNOWN_CLAIMS_HASH;
  }

  /** After a revocation, the edits that were made with other claims are no longer shown. Their calls still settle. */
  handleClaims(claimsHash: ClaimsHash, isRevocation: boolean): void {
    for (const mutation of this.#mutations) {
      mutation.claimsHash ??= claimsHash;
      if (isRevocation && mutation.claimsHash !== claimsHash) mutation.edits = [];
    }
  }

  handleRoundTripStart(): void {
    const mutations = [...this.#mutations].filter(({ isAwaitingRoundTrip }) => isAwaitingRoundTrip);
    this.#roundTrips.push({ startedAt: Date.now(), mutations });
  }

  handleDisconnect(): void {
    this.#roundTrips.length = 0;
  }

  handleRoundTrip(): void {
    const { startedAt = 0, mutations = [] } = this.#roundTrips.shift() ?? {};
    for (const mutation of mutations) {
      if (!this.#mutations.has(mutation) || !mutation.isAwaitingRoundTrip || mutation.commitVersion) continue;
      const { status } = this.#store.getResult(MUTATION_QUERY, this.#formatParams());
      const isSlow = Date.now() - startedAt > mutation.roundTripMaxMs;
      if (isSlow) mutation.roundTripMaxMs *= 2;
      if (isSlow || status === "loading" || status === "stale" || this.#store.hasMovingRows)
        this.#scheduleRoundTrip(mutation);
      else
        this.#rejectAsUnknown(mutation, "no commit has its id; the backend may have omitted that, or a rewind lost it");
    }
  }

  close(error: LiveError): void {
    for (const mutation of this.#mutations) this.#removeMutation(mutation).reject(error);
    clearTimeout(this.#unsubscribeTimer);
  }

  #listEdits(query: string, version: Version, isShown = false): Edit[] | undefined {
    if (this.#hasFailedSubscription || query === MUTATION_QUERY) return [];
    const unconfirmedEdits: Edit[] = [];
    for (const { edits, commitVersion, absentVersion } of this.#mutations) {
      if (edits.length === 0 || (commitVersion && compareVersions(version, commitVersion) >= 0)) continue;
      const queryEdits = edits.filter((edit) => edit.query === query);
      const isUnknown = !commitVersion && (!absentVersion || compareVersions(version, absentVersion) > 0);
      // New rows wait also if their query has no edits, so that all results wait at one version.
      if (isUnknown && (!isShown || queryEdits.length > 0)) return undefined;
      unconfirmedEdits.push(...queryEdits);
    }
    return unconfirmedEdits;
  }

  #isCommitProven({ provenTimeline }: Mutation): boolean {
    if (provenTimeline === undefined || !this.#callbacks.canConfirmCommits()) return false;
    return provenTimeline >= (this.#store.findKnownVersion()?.[0] ?? 0);
  }

  #recordAbsence(mutation: Mutation, version: Version): void {
    const { commitVersion, startedAt } = mutation;
    if (commitVersion && commitVersion[0] !== version[0]) this.#rejectAsUnknown(mutation, "a rewind discarded its id");
    else if (commitVersion) return;
    else if (Date.now() - startedAt >= ID_RETENTION_MS) this.#rejectAsUnknown(mutation, "its id may have expired");
    else mutation.absentVersion = findHighestVersion([mutation.absentVersion, version]);
  }

  #scheduleRoundTrip(mutation: Mutation): void {
    mutation.isAwaitingRoundTrip = false;
    mutation.confirmationTimer = setTimeout(() => {
      mutation.isAwaitingRoundTrip = true;
      if (!mutation.commitVersion) this.#callbacks.startRoundTrip();
    }, CONFIRMATION_TIMEOUT_MS);
  }

  #rejectAsUnknown(mutation: Mutation, cause: string): void {
    const message = `mutation ${this.#clientId}:${mutation.sequence} is not confirmed: ${cause}`;
    this.#removeMutation(mutation).reject(new LiveError("outcome_unknown", message));
  }

  #removeMutation(mutation: Mutation): Mutation {
    clearTimeout(mutation.confirmationTimer);
    clearTimeout(mutation.expiryTimer);
    if (this.#mutations.delete(mutation) && this.#mutations.size === 0) {
      this.#unsubscribeTimer = setTimeout(() => {
        this.#unsubscribe?.();
        this.#unsubscribe = undefined;
      }, SUBSCRIPTION_RETENTION_MS);
    }
    return mutation;
  }

  #formatParams(): string {
    return serializeParams({ client_id: this.#clientId });
  }
}

/** A page without TLS lacks `crypto.randomUUID`. */
function createUuid(): string {
  const digits = Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0"));
  return digits.join("").replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
