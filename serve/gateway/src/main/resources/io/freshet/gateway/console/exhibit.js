// What a demo adds: a board of live panels, and buttons that set off faults.

import { request } from "./api.js";
import { byId, el, show } from "./dom.js";
import { count, lagPill, viewLink } from "./format.js";
import { LiveClient } from "./live.js";

const MAX_BARS = 5;

let exhibit;
let views = [];

/** The panels of one client advance together, so those of stalled views wait on a second, and hold up no other. */
const [fresh, stalled] = [0, 1].map(
  () => new LiveClient({ gateways: [new URL(".", location.href).href], discover: false }),
);

/** For each view on the board, how it is watched, and its last result. */
const watches = new Map();

const panels = () => exhibit?.boards[Math.max(byId("board").selectedIndex, 0)]?.panels ?? [];

byId("drills").addEventListener("click", async ({ target }) => {
  if (target.dataset.drill) {
    target.disabled = true;
    const options = { method: "POST", headers: { "X-Freshet-Console": "1" } };
    // If it fails, the next state enables the button again.
    await request(`console/drills/${encodeURIComponent(target.dataset.drill)}`, {}, options).catch(reportError);
  }
});

byId("board").addEventListener("change", watchPanels);
document.addEventListener("visibilitychange", watchPanels);

const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

/** A browser has few connections to one site, so a page that is out of sight holds none. */
function watchPanels() {
  const wanted = document.hidden ? [] : panels();
  for (const [view, { stop }] of watches) {
    if (!wanted.some((panel) => panel.view === view)) {
      stop();
      watches.delete(view);
    }
  }
  for (const { view, label_column, value_column } of wanted) {
    const listed = views.find(({ name }) => name === view);
    const client = listed?.waiting_for ? stalled : fresh;
    const old = watches.get(view);
    if (old?.client === client && !(listed && old.result.error)) continue;
    old?.stop();
    // One that was refused is watched afresh after the next state.
    if (old?.client === client) {
      old.client = undefined;
      continue;
    }
    const sql = `SELECT ${quoted(label_column)} AS label, ${quoted(value_column)} AS value FROM ${quoted(view)}`;
    const watch = { client, result: old?.result ?? {} };
    watch.stop = client.watch({ sql }, (result) => {
      watch.result = result;
      showPanels();
    });
    watches.set(view, watch);
  }
  showPanels();
}

export function showExhibit(state) {
  ({ exhibit, views } = state);
  byId("exhibit").hidden = !exhibit;
  if (!exhibit) return watchPanels();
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
  watchPanels();
}

function showPanels() {
  show(byId("panels"), panels().map(panel));
}

function panel({ title, view }) {
  const { lag_ms, waiting_for, sources = [] } = views.find(({ name }) => name === view) ?? {};
  const { rows = [], error } = watches.get(view)?.result ?? {};
  const refusal = error?.message;
  const sums = [...Map.groupBy(rows, (row) => String(row.label))]
    .map(([label, own]) => ({ label, sum: own.reduce((sum, row) => sum + row.value, 0) }))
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
