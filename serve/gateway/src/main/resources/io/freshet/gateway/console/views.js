// The list of views.

import { pickedView } from "./detail.js";
import { byId, el, show } from "./dom.js";
import { bytes, count, cpu, isFilling, viewLink, viewPill } from "./format.js";
import { search, Table } from "./table.js";

const table = new Table(
  byId("views"),
  [
    { title: "Name", value: (view) => view.name, cell: (view) => viewLink(view.name) },
    { title: "Lag", width: 84, number: true, value: lagToSortBy, cell: lagOrProgress },
    { title: "CPU", width: 68, number: true, value: (view) => view.cores, cell: (view) => cpu(view.cores) },
    {
      title: "Rows",
      width: 84,
      number: true,
      value: (view) => view.stored_rows,
      cell: (view) => count(view.stored_rows),
    },
    { title: "Size", width: 76, number: true, value: size, cell: (view) => bytes(size(view)) },
    {
      title: "Sources, or its wait",
      value: (view) => view.waiting_for ?? view.sources.join(),
      cell: standing,
      wraps: true,
    },
  ],
  { empty: "No views match.", nameOf: (view) => view.name, rowClass: (view) => view.name === pickedView() && "picked" },
);

const typed = byId("view-search");
let views = [];

typed.addEventListener("input", list);
addEventListener("hashchange", () => table.draw());

export function showViews(state) {
  views = state.views;
  list();
}

function list() {
  const found = search(
    views,
    typed.value,
    (view) => `${view.name} ${view.sources.join(" ")} ${view.waiting_for ?? ""}`,
  );
  table.setRows(found);
  show(byId("view-count"), found === views ? count(views.length) : `${count(found.length)} of ${count(views.length)}`);
}

/** Its rows on one store, and its share of the workers' state, in memory and in files. */
function size({ stored_bytes, state_bytes = 0, disk_bytes = 0 }) {
  return stored_bytes === undefined ? undefined : stored_bytes + state_bytes + disk_bytes;
}

/** A view that has no frontier yet is further behind than any that has. */
function lagToSortBy(view) {
  return view.lag_ms ?? Number.POSITIVE_INFINITY;
}

function lagOrProgress(view) {
  const { lag_ms, fill_percent } = view;
  return lag_ms === undefined && fill_percent !== undefined
    ? el("span", { class: "pill late", title: "Filled" }, `${fill_percent}%`)
    : viewPill(view);
}

function standing(view) {
  return view.waiting_for
    ? el("span", { class: `toned ${isFilling(view) ? "late" : "bad"}` }, view.waiting_for)
    : el("span", { class: "quiet" }, view.sources.join(", "));
}
