// What a demo adds: a board of live panels, and buttons that set off faults.

import { getJson, poll, Refusal, request, viewPath } from "./api.js";
import { byId, el, show } from "./dom.js";
import { count, lagPill, viewLink } from "./format.js";

const MAX_BARS = 5;

let exhibit;
let views = [];

/** The rows last read of each view on the board, or its refusal. They are polled, since a stream would hold a connection each. */
let rowsOf = new Map();

const panels = () => exhibit?.boards[Math.max(byId("board").selectedIndex, 0)]?.panels ?? [];

byId("drills").addEventListener("click", async ({ target }) => {
  if (target.dataset.drill) {
    target.disabled = true;
    const options = { method: "POST", headers: { "X-Freshet-Console": "1" } };
    // If it fails, the next state enables the button again.
    await request(`console/drills/${encodeURIComponent(target.dataset.drill)}`, {}, options).catch(reportError);
  }
});

poll(400, async () => {
  const read = async ({ view }) => [
    view,
    await getJson(viewPath(view)).then(
      ({ rows }) => rows,
      (failure) => (failure instanceof Refusal ? failure : rowsOf.get(view)),
    ),
  ];
  rowsOf = new Map(await Promise.all(panels().map(read)));
  showPanels();
});

export function showExhibit(state) {
  ({ exhibit, views } = state);
  byId("exhibit").hidden = !exhibit;
  if (!exhibit) return;
  show(byId("exhibit-title"), exhibit.title);
  show(
    byId("board"),
    exhibit.boards.map((board) => el("option", {}, board.name)),
  );
  show(
    byId("figures"),
    exhibit.figures.map(({ label, value }) => el("span", {}, el("strong", {}, value), ` ${label}`)),
  );
  show(byId("drills"), exhibit.drills.map(drill));
  showPanels();
}

function showPanels() {
  show(byId("panels"), panels().map(panel));
}

function panel({ title, view, label_column, value_column }) {
  const { lag_ms, waiting_for, sources = [] } = views.find(({ name }) => name === view) ?? {};
  const read = rowsOf.get(view) ?? [];
  const refusal = read instanceof Refusal ? read.message : undefined;
  const sums = [...Map.groupBy(refusal ? [] : read, (row) => String(row[label_column]))]
    .map(([label, rows]) => ({ label, sum: rows.reduce((sum, row) => sum + row[value_column], 0) }))
    .sort((a, b) => b.sum - a.sum || a.label.localeCompare(b.label))
    .slice(0, MAX_BARS);
  const trouble = refusal ?? waiting_for;
  const note = refusal ?? (waiting_for ? `Waits for ${waiting_for.split(":")[0]}` : `from ${sources.join(" and ")}`);
  return el(
    "article",
    { class: trouble ? "panel bad" : "panel" },
    el("header", {}, el("h3", { class: "clipped" }, viewLink(view, title)), lagPill(lag_ms)),
    el("p", { class: `note ${trouble ? "toned" : "quiet"}`, title: trouble }, note),
    el(
      "div",
      { class: "bars" },
      sums.map(({ label, sum }) => [
        el("span", { class: "clipped" }, label),
        el("span", { class: "bar", style: `width: ${(100 * sum) / sums[0].sum}%` }),
        el("b", {}, count(sum)),
      ]),
    ),
  );
}

const drill = ({ name, title, description, running, failed, notes }) =>
  el(
    "div",
    { class: "drill" },
    el("button", { type: "button", "data-drill": name, disabled: running && "" }, title),
    el(
      "div",
      {},
      el("p", { class: "quiet" }, description),
      notes.length > 0 &&
        el(
          "p",
          { class: `dot toned ${failed ? "bad" : running ? "late" : "good"}`, title: notes.join("\n") },
          notes.slice(running ? -1 : -2).join("; "),
        ),
    ),
  );
