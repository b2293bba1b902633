// The picked view's rows, kept current by a subscription.

import { Refusal, sleep } from "./api.js";
import { byId, el, show } from "./dom.js";
import { counted } from "./format.js";
import { changesOf, TooBig } from "./stream.js";
import { Table } from "./table.js";

const MAX_ROWS = 50_000;
const SAMPLE_ROWS = 1000;
const DIGIT_PIXELS = 9;
const DRAW_PERIOD_MS = 200;
const HIGHLIGHT_MS = 1000;
const RETRY_MS = 2000;

const form = byId("row-filter");
const table = new Table(byId("rows"), [], {
  empty: () => (isKnown ? "No rows." : ""),
  rowClass: (entry) => performance.now() - entry.changedAt < HIGHLIGHT_MS && "changed",
});

let view;
let filter = {};
let subscription = new AbortController();

/** Each distinct row by its JSON, with how many copies there are and when it came. */
let contents = new Map();
let changedAt = Number.NEGATIVE_INFINITY;
let drawnAt = 0;
let isKnown = false;

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const { column, value } = form.elements;
  filter = value.value === "" ? {} : { [column.value]: value.value };
  resubscribe();
});

// Esc and the box's own button empty it without submitting.
form.elements.value.addEventListener("input", ({ target }) => {
  if (target.value === "" && Object.keys(filter).length > 0) form.requestSubmit();
});
// A browser opens only six connections to a gateway, so tabs out of sight give theirs up.
document.addEventListener("visibilitychange", resubscribe);

setInterval(() => drawnAt < changedAt + HIGHLIGHT_MS && draw(), DRAW_PERIOD_MS);

/** Follows this view, or none, unless it does already. */
export function showRowsOf(picked) {
  if (picked?.id === view?.id) return;
  view = picked;
  filter = {};
  byId("live").hidden = !view;
  if (view) {
    show(
      form.elements.column,
      view.columns.map(({ name }) => el("option", { value: name }, name)),
    );
    form.reset();
    table.setColumns(view.columns.map(column));
  }
  resubscribe();
}

async function resubscribe() {
  subscription.abort();
  subscription = new AbortController();
  const { signal } = subscription;
  while (view && !document.hidden && !signal.aborted) {
    try {
      await follow(signal);
    } catch (failure) {
      if (signal.aborted) return;
      if (failure instanceof TooBig) {
        showSample(failure.changes);
        return;
      }
      forgetContents("unknown");
      tell(failure instanceof Refusal ? failure.explanation : "The gateway doesn't answer. Trying again.");
      await sleep(RETRY_MS);
    }
  }
}

async function follow(signal) {
  let first = true;
  forgetContents("waiting");
  for await (const changes of changesOf(view.view.name, filter, signal)) {
    if (first) {
      replaceContents(changes);
      tell("");
    } else if (changes.length > 0) {
      changedAt = performance.now();
      apply(changes, changedAt);
    }
    first = false;
    if (contents.size > MAX_ROWS) throw new TooBig(sample());
  }
}

const sample = () => [...contents.values()].slice(0, SAMPLE_ROWS).map(({ row, copies }) => ({ diff: copies, row }));

function showSample(changes) {
  replaceContents(changes);
  show(byId("row-count"), "a sample");
  tell("This view is too big to follow whole, so these rows stand still. Filter it to see rows change.");
}

function forgetContents(state) {
  replaceContents([], false);
  show(byId("row-count"), state);
}

function replaceContents(changes, known = true) {
  isKnown = known;
  contents = new Map();
  changedAt = Number.NEGATIVE_INFINITY;
  apply(changes, changedAt);
  draw();
}

function apply(changes, at) {
  for (const { diff, row } of changes) {
    const key = JSON.stringify(row);
    const copies = (contents.get(key)?.copies ?? 0) + diff;
    if (copies === 0) contents.delete(key);
    else contents.set(key, { row, copies, changedAt: at });
  }
}

function draw() {
  drawnAt = performance.now();
  const entries = [...contents.values()];
  table.setRows(entries);
  show(
    byId("row-count"),
    counted(
      entries.reduce((sum, entry) => sum + entry.copies, 0),
      "row",
    ),
  );
}

function tell(text) {
  const notice = byId("row-notice");
  notice.hidden = text === "";
  show(notice, text);
}

function column({ name, is_number }, place) {
  const text = ({ row }) => (typeof row[name] === "string" ? row[name] : JSON.stringify(row[name]));
  const unlessNull = (read) => (entry) => (entry.row[name] === null ? undefined : read(entry));
  return {
    title: name,
    number: is_number,
    value: unlessNull(text),
    compare: is_number ? compareNumbers : undefined,
    // A number that is cut short reads as another.
    widthOf: is_number
      ? (entry) => DIGIT_PIXELS * `${entry.copies > 1 ? `${entry.copies} x ` : ""}${text(entry)}`.length
      : undefined,
    cell: (entry) => [
      place === 0 && entry.copies > 1 && el("span", { class: "quiet" }, `${entry.copies} × `),
      unlessNull(text)(entry) ?? el("span", { class: "quiet" }, "null"),
    ],
  };
}

/** Compares numbers' texts. Those that one double stands for are told apart by their digits. */
function compareNumbers(a, b) {
  const rough = Number(a) - Number(b);
  if (rough || ![a, b].every((text) => /^-?\d+(\.\d+)?$/.test(text))) return rough || 0;
  const parts = [a, b].map((text) => text.split("."));
  const scale = Math.max(...parts.map(([, fraction = ""]) => fraction.length));
  const [first, second] = parts.map(([whole, fraction = ""]) => BigInt(whole + fraction.padEnd(scale, "0")));
  return Number(first > second) - Number(first < second);
}
