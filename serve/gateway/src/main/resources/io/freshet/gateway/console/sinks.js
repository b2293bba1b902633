// The list of sinks, which is hidden while there are none.

import { byId, el } from "./dom.js";
import { lagPill, viewLink } from "./format.js";
import { Table } from "./table.js";

const table = new Table(
  byId("sinks"),
  [
    { title: "Name", width: 200, value: (sink) => sink.name },
    { title: "View", width: 200, value: (sink) => sink.view, cell: (sink) => viewLink(sink.view) },
    {
      title: "Lag",
      width: 84,
      number: true,
      value: (sink) => sink.lag_ms ?? Number.POSITIVE_INFINITY,
      cell: (sink) => (sink.lag_ms === undefined ? "" : lagPill(sink.lag_ms)),
    },
    { title: "Held by", width: 110, value: (sink) => sink.gateway ?? "nobody" },
    { title: "Target, or its wait", value: (sink) => sink.waiting_for ?? sink.target, cell: standing, wraps: true },
  ],
  { empty: "No sinks.", nameOf: (sink) => sink.name },
);

export function showSinks({ sinks }) {
  byId("sink-list").hidden = sinks.length === 0;
  table.setRows(sinks);
}

function standing({ waiting_for, stopped, target }) {
  return waiting_for
    ? el("span", { class: `toned ${stopped ? "late" : "bad"}` }, waiting_for)
    : el("span", { class: "quiet" }, target);
}
