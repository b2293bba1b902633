// Live queries over one connection to any of a cluster's gateways. They advance together, and resume together.

/** A gateway that is paused or cut off says nothing. A healthy one sends something every second. */
const SILENCE_MS = 1500;
/** A busy machine that gave a login no longer than a silence might never finish one. */
const LOGIN_MS = 5000;
const LEAST_PAUSE_MS = 100;
const MOST_PAUSE_MS = 5000;
const STALLED_MS = 2000;
const TOO_OLD = "72000";

/**
 * @typedef {object} Query
 * @property {string} sql One SELECT, with `$1`, `$2`... for its parameters.
 * @property {readonly unknown[]} [params]
 */

/**
 * @template Row
 * @typedef {object} Result It never changes. A row that has not changed is the same object in the next.
 * @property {readonly Row[]} [rows] In the query's order. Absent until the first answer, and while there is an error.
 * @property {string} [frontier] At which these rows came.
 * @property {LiveError} [error]
 */

/**
 * @typedef {object} Status
 * @property {"idle" | "connecting" | "live" | "behind" | "failing"} state
 * @property {number} [lagMs] How old the rows are, as of this status.
 * @property {string} [frontier] That of all the rows.
 * @property {string} [gateway]
 * @property {string} [reason] Why it is not live.
 */

/**
 * @typedef {object} Options
 * @property {readonly string[]} gateways Their HTTP addresses.
 * @property {boolean} [discover] Whether it may also use the gateways that those name. The default is true.
 * @property {() => string | Promise<string>} [token] Asked before each connection, so it can renew a token that has expired.
 * @property {string} [user] With `password`, in place of a token.
 * @property {string} [password]
 */

/**
 * @typedef {object} Entry One query, however many watch it.
 * @property {Query} query
 * @property {Set<() => void>} listeners
 * @property {Result<any>} result
 * @property {boolean} isRefused Whether the gateway won't run it, so that the others go on without it.
 */

/** @typedef {{ remove: number[], put: unknown[], at: number[] }} Edit */

/** A gateway's refusal. */
export class LiveError extends Error {
  /** @param {{ code: string, message: string, detail?: string, query?: string }} body */
  constructor({ code, message, detail, query }) {
    super(message);
    this.name = "LiveError";
    /** The SQLSTATE. */
    this.code = code;
    this.detail = detail;
    /** The name of the query that was refused, if it was only one. */
    this.query = query;
  }
}

/** @type {Result<any>} */
const NOTHING_YET = Object.freeze({});

export class LiveClient {
  #options;
  /** @type {Map<string, Entry>} */
  #entries = new Map();
  /** @type {Set<() => void>} */
  #statusListeners = new Set();
  /** @type {Status} */
  #status = { state: "idle" };
  /** @type {AbortController | undefined} */
  #running;
  /** @type {Entry[]} */
  #followed = [];
  #isRestartDue = false;
  #route;

  /** @param {Options} options */
  constructor(options) {
    if (options.gateways.length === 0) throw new TypeError("a client needs the address of a gateway");
    this.#options = { ...options };
    this.#route = new Route(options.gateways.map(liveUrl), options.discover ?? true);
  }

  /**
   * Calls the listener whenever the query's result changes. By then the results of all queries are those of the same frontier.
   *
   * @template [Row=Record<string, unknown>]
   * @param {Query} query
   * @param {(result: Result<Row>) => void} listener
   * @returns {() => void} Stops watching.
   */
  watch(query, listener) {
    const key = keyOf(query);
    const entry = this.#entries.get(key) ?? {
      query: JSON.parse(key),
      listeners: new Set(),
      result: NOTHING_YET,
      isRefused: false,
    };
    const tell = () => listener(entry.result);
    this.#entries.set(key, entry);
    entry.listeners.add(tell);
    this.#restartSoon();
    if (entry.result !== NOTHING_YET) queueMicrotask(() => entry.listeners.has(tell) && tell());
    return () => {
      entry.listeners.delete(tell);
      this.#restartSoon();
    };
  }

  /**
   * The present result of a query that is being watched.
   *
   * @template [Row=Record<string, unknown>]
   * @param {Query} query
   * @returns {Result<Row>}
   */
  resultOf(query) {
    return this.#entries.get(keyOf(query))?.result ?? NOTHING_YET;
  }

  get status() {
    return this.#status;
  }

  /**
   * @param {(status: Status) => void} listener
   * @returns {() => void} Stops watching.
   */
  watchStatus(listener) {
    const tell = () => listener(this.#status);
    this.#statusListeners.add(tell);
    return () => void this.#statusListeners.delete(tell);
  }

  /** Stops watching everything. */
  close() {
    this.#entries.clear();
    this.#restart();
  }

  /** Later, so that a page that changes several queries at once connects once. */
  #restartSoon() {
    if (this.#isRestartDue) return;
    this.#isRestartDue = true;
    setTimeout(() => {
      this.#isRestartDue = false;
      this.#restart();
    });
  }

  #restart() {
    for (const [key, entry] of this.#entries) if (entry.listeners.size === 0) this.#entries.delete(key);
    const wanted = [...this.#entries.values()].filter((entry) => !entry.isRefused);
    if (wanted.length === this.#followed.length && wanted.every((entry, i) => entry === this.#followed[i])) return;
    this.#running?.abort();
    this.#running = new AbortController();
    this.#followed = wanted;
    if (wanted.length === 0) this.#setStatus({ state: "idle" });
    else this.#follow(wanted, this.#running.signal).catch(report);
  }

  /**
   * @param {Entry[]} entries
   * @param {AbortSignal} stopped
   */
  async #follow(entries, stopped) {
    const route = this.#route;
    /** @type {string | undefined} The frontier of these entries' rows, if they can be resumed from. */
    let after;
    /** @type {number | undefined} */
    let rowsTime;
    /** It leaves only one gateway that says it is cut off, since all may be. */
    let hasFled = false;
    this.#setStatus({ state: "connecting" });
    for (let failures = 0; !stopped.aborted; failures++) {
      const gateway = new URL(route.url).origin;
      const began = performance.now();
      try {
        for await (const { kind, data } of this.#events(route.url, entries, after, stopped)) {
          if (stopped.aborted) return;
          if (performance.now() - began > SILENCE_MS) failures = 0;
          rowsTime = performance.now() - data.lag_ms;
          const changed = kind === "lag" ? [] : entries.filter((entry, i) => apply(entry, data, String(i)));
          after = data.frontier ?? after;
          // A stream that is behind repeats its frontier between its notices.
          const isBehind = kind === "lag" || data.lag_ms > STALLED_MS;
          const reason = data.waiting_for ?? (isBehind ? this.#status.reason : undefined);
          this.#status = { state: isBehind ? "behind" : "live", lagMs: data.lag_ms, frontier: after, gateway, reason };
          tellAll([...changed.flatMap((entry) => [...entry.listeners]), ...this.#statusListeners]);
          hasFled &&= isBehind;
          if (data.cut_off && !hasFled && route.length > 1) {
            hasFled = true;
            throw new Error("the gateway is cut off");
          }
        }
      } catch (failure) {
        if (stopped.aborted) return;
        const error = failure instanceof LiveError && !isPassing(failure) ? failure : undefined;
        const culprit = error?.query === undefined ? undefined : entries[Number(error.query)];
        const isRenewable = error?.code === "28000" && failures === 0;
        if (error?.code === TOO_OLD) {
          after = undefined;
        } else if (error && culprit) {
          culprit.isRefused = true;
          refuse([culprit], error);
          this.#restart();
          return;
        } else if (error && !isRenewable) {
          after = rowsTime = undefined;
          refuse(entries, error);
        }
        if (!error) route.moveOn();
        this.#setStatus({
          state: entries[0].result.error ? "failing" : "connecting",
          lagMs: rowsTime && Math.round(performance.now() - rowsTime),
          frontier: after,
          reason: failure instanceof Error ? failure.message : String(failure),
        });
      }
      const pause = Math.min(MOST_PAUSE_MS, LEAST_PAUSE_MS * 2 ** Math.floor(failures / route.length));
      await new Promise((wake) => setTimeout(wake, randomBelow(pause)));
    }
  }

  /**
   * One connection's events. It ends only by throwing.
   *
   * @param {string} url
   * @param {Entry[]} entries
   * @param {string | undefined} after
   * @param {AbortSignal} stopped
   */
  async *#events(url, entries, after, stopped) {
    const headers = { "Content-Type": "application/json", ...(await this.#credentials()) };
    const body = JSON.stringify({ queries: { ...entries.map((entry) => entry.query) }, after });
    const connection = new AbortController();
    const giveUp = () => connection.abort(new Error("the gateway is silent"));
    let alarm = setTimeout(giveUp, LOGIN_MS);
    try {
      const signal = AbortSignal.any([stopped, connection.signal]);
      const response = await fetch(url, { method: "POST", headers, body, signal });
      if (!response.ok || !response.body) {
        const refusal = await response.json();
        throw typeof refusal?.code === "string" ? new LiveError(refusal) : new Error(`HTTP ${response.status}`);
      }
      this.#route.learn(url, response.headers.get("freshet-gateways") ?? "");
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      let pending = "";
      for (let read = await reader.read(); !read.done; read = await reader.read()) {
        clearTimeout(alarm);
        // Half an event waits here, and is sent again if the connection breaks.
        const hasEnd = (pending.slice(-1) + read.value).includes("\n\n");
        pending += read.value;
        const events = hasEnd ? pending.split("\n\n") : [pending];
        pending = events.pop() ?? "";
        for (const event of events) {
          const kind = /^event: (\w+)/.exec(event)?.[1];
          const data = parse(event.slice(event.indexOf("data: ") + "data: ".length));
          if (kind === "error") throw new LiveError(data);
          if (kind === undefined || kind === "lag") yield { kind, data };
        }
        alarm = setTimeout(giveUp, SILENCE_MS);
      }
      throw new Error("the stream was cut");
    } finally {
      clearTimeout(alarm);
      connection.abort();
    }
  }

  /** @returns {Promise<Record<string, string>>} */
  async #credentials() {
    const { token, user, password = "" } = this.#options;
    if (token) return { Authorization: `Bearer ${await token()}` };
    if (user === undefined) return {};
    return { Authorization: `Basic ${btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)))}` };
  }

  /** @param {Status} status */
  #setStatus(status) {
    this.#status = status;
    tellAll([...this.#statusListeners]);
  }
}

/** The gateways, in the order in which they are tried. Each client has its own, so that a lost one's clients spread over the rest. */
class Route {
  #given;
  #discovers;
  #order;
  /** @type {Map<string, string>} The zones of the addresses that have answered, or have been named. */
  #zones = new Map();

  /**
   * @param {string[]} given
   * @param {boolean} discovers
   */
  constructor(given, discovers) {
    this.#given = given
      .map((url) => ({ url, place: Math.random() }))
      .sort((a, b) => a.place - b.place)
      .map(({ url }) => url);
    this.#discovers = discovers;
    this.#order = this.#given;
  }

  get url() {
    return this.#order[0];
  }

  get length() {
    return this.#order.length;
  }

  moveOn() {
    this.#order = [...this.#order.slice(1), this.url];
  }

  /**
   * Puts the gateways of other zones next.
   *
   * @param {string} url The one that has answered.
   * @param {string} header It and then some others, each as `host:port/zone`.
   */
  learn(url, header) {
    const named = [...header.matchAll(/([^,/]+)\/([^,]*)/g)].map(([, address, zone]) => ({
      url: URL.canParse(`http://${address}`) ? liveUrl(`${new URL(url).protocol}//${address}`) : "",
      zone,
    }));
    const zone = named[0]?.zone;
    // Behind a proxy, the addresses that gateways have for each other may lead nowhere.
    const usable = this.#discovers && named[0]?.url === url ? named.filter((each) => each.url) : [];
    for (const each of [...usable, { url, zone }]) this.#zones.set(each.url, each.zone);
    const others = [...new Set([...usable.map((each) => each.url), ...this.#given])].filter((each) => each !== url);
    const isNear = (/** @type {string} */ other) => Number(this.#zones.get(other) === zone);
    this.#order = [url, ...(zone ? others.sort((a, b) => isNear(a) - isNear(b)) : others)];
  }
}

/**
 * Equal for queries that are the same.
 *
 * @param {Query} query
 */
export const keyOf = ({ sql, params = [] }) =>
  JSON.stringify({ sql, params }, (_, value) => (typeof value === "bigint" ? String(value) : value));

/**
 * An address may be pasted with a password, which fetch would refuse, and quote in its error.
 *
 * @param {string} gateway
 */
function liveUrl(gateway) {
  const { origin, pathname } = new URL(gateway);
  return `${origin}${pathname.replace(/\/$/, "")}/live`;
}

/**
 * Says whether the entry's result has changed.
 *
 * @param {Entry} entry
 * @param {{ frontier: string, whole?: boolean, changes: Record<string, Edit | undefined> }} event
 * @param {string} name
 */
function apply(entry, { frontier, whole, changes }, name) {
  if (!changes[name] && !whole) return false;
  const { remove = [], put = [], at = [] } = changes[name] ?? {};
  const gone = new Set(remove);
  const kept = whole ? [] : (entry.result.rows ?? []).filter((_, place) => !gone.has(place));
  let added = 0;
  const rows = Array.from({ length: kept.length + put.length }, (_, place) =>
    at[added] === place ? put[added++] : kept[place - added],
  );
  entry.result = { rows, frontier };
  return true;
}

/**
 * The rows go, since the user may have lost the right to them.
 *
 * @param {Entry[]} entries
 * @param {LiveError} error
 */
function refuse(entries, error) {
  for (const entry of entries) entry.result = { error };
  tellAll(entries.flatMap((entry) => [...entry.listeners]));
}

/**
 * Whether it is the gateway's own trouble, which another may not have.
 *
 * @param {LiveError} error
 */
const isPassing = (error) => /^(08|53|57|58|XX)/.test(error.code);

/**
 * An integer that a double would change is given as its text.
 *
 * @param {string} json
 */
const parse = (json) => {
  if (!/\d{16}/.test(json.slice(json.indexOf('"lag_ms"')))) return JSON.parse(json);
  // Not every engine shows a reviver the source, so such integers are quoted beforehand.
  let isInString = false;
  return JSON.parse(
    json.replace(/\\.|"|-?\d[\d.eE+-]*/g, (token) => {
      if (token === '"') isInString = !isInString;
      return !isInString && /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${token}"` : token;
    }),
  );
};

/** @param {(() => void)[]} listeners One that throws must not break the stream, or keep the others from hearing. */
function tellAll(listeners) {
  for (const listener of listeners) {
    try {
      listener();
    } catch (error) {
      report(error);
    }
  }
}

/** @param {unknown} error */
const report = (error) => (globalThis.reportError ?? console.error)(error);

/** @param {number} bound */
const randomBelow = (bound) => Math.floor(Math.random() * bound);
