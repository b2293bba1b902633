// React's hooks for live queries. Components that use one client are all drawn at one frontier.

import { useCallback, useMemo, useSyncExternalStore } from "react";
import { keyOf } from "./live.js";

/**
 * The result of a query, kept up to date while the component is mounted.
 *
 * @template [Row=Record<string, unknown>]
 * @param {import("./live.js").LiveClient} client
 * @param {string} sql
 * @param {readonly unknown[]} [params] Compared by value, so a new array of the same values changes nothing.
 * @returns {import("./live.js").Result<Row>}
 */
export function useLiveQuery(client, sql, params) {
  const key = keyOf({ sql, params });
  const query = useMemo(() => JSON.parse(key), [key]);
  const subscribe = useCallback((/** @type {() => void} */ onChange) => client.watch(query, onChange), [client, query]);
  /** @type {() => import("./live.js").Result<Row>} */
  const read = () => client.resultOf(query);
  return useSyncExternalStore(subscribe, read, read);
}

/**
 * The state and lag of the client's connection.
 *
 * @param {import("./live.js").LiveClient} client
 * @returns {import("./live.js").Status}
 */
export function useLiveStatus(client) {
  const subscribe = useCallback((/** @type {() => void} */ onChange) => client.watchStatus(onChange), [client]);
  const read = () => client.status;
  return useSyncExternalStore(subscribe, read, read);
}
