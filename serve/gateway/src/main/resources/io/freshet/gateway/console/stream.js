// A subscription to a view, as server-sent events. EventSource isn't used, since it can't bound an event's size.

import { Refusal, request, viewPath } from "./api.js";

const MAX_EVENT_CHARS = 4_000_000;

/** The view, or one change of it, is more than a page should hold. */
export class TooBig extends Error {
  /** `changes` are those that arrived whole. */
  constructor(changes) {
    super("too big");
    this.changes = changes;
  }
}

/** Yields the changes of each frontier, the first being the whole contents. It ends only by throwing. */
export async function* changesOf(name, filter, signal) {
  const response = await request(`${viewPath(name)}/changes`, filter, { signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    let pending = "";
    for (let read = await reader.read(); !read.done; read = await reader.read()) {
      const events = (pending + read.value).split("\n\n");
      pending = events.pop();
      for (const event of events) {
        if (event.startsWith("event: error")) throw new Refusal(JSON.parse(dataOf(event)));
        if (event.startsWith("id: ")) yield parseExactly(dataOf(event)).changes;
      }
      if (pending.length > MAX_EVENT_CHARS) throw new TooBig(firstChanges(dataOf(pending)));
    }
    throw new Error("the stream was cut");
  } finally {
    reader.cancel().catch(() => {});
  }
}

const dataOf = (event) => event.slice(event.indexOf("\ndata: ") + "\ndata: ".length);

/** A number that a double would change, such as a big id or 1.50, keeps its own text where the browser can do that. */
function parseExactly(json) {
  return JSON.parse(json, (_, value, context) =>
    typeof value === "number" && context && context.source !== String(value) ? JSON.rawJSON(context.source) : value,
  );
}

function firstChanges(cutShort) {
  try {
    return parseExactly(`${cutShort.slice(0, cutShort.lastIndexOf(',{"diff":', 50_000))}]}`).changes;
  } catch {
    return [];
  }
}
