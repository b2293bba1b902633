// The picked view: what it waits for, its frontier, its inputs and its SQL. The address's fragment names it.

import { getJson, Refusal } from "./api.js";
import { byId, el, show } from "./dom.js";
import { bytes, counted, cpu, duration, viewLink, viewPill } from "./format.js";
import { drawGraph } from "./graph.js";
import { showRowsOf } from "./rows.js";

const MAX_READERS = 12;

let state = { views: [], sources: [] };
let asking = false;
let revealed = null;

export const pickedView = () => new URLSearchParams(location.hash.slice(1)).get("view");

addEventListener("hashchange", refresh);

export async function showDetail(latest) {
  state = latest;
  if (!asking) {
    asking = true;
    await refresh();
    asking = false;
  }
}

async function refresh() {
  const name = pickedView();
  if (name === null) {
    revealed = null;
    showNothing(
      state.views.length > 0
        ? "Pick a view to see what it waits for, its inputs, its SQL and its rows."
        : "Views appear here once they are made with CREATE MATERIALIZED VIEW, and granted to you.",
    );
    return;
  }
  try {
    const view = await getJson("console/view", { name });
    if (name === pickedView()) {
      showFacts(view);
      showRowsOf(view);
    }
  } catch (failure) {
    // A silent gateway is reported at the top of the page.
    if (failure instanceof Refusal && name === pickedView()) showNothing(failure.message);
  }
  if (name === pickedView() && name !== revealed) {
    revealed = name;
    byId("detail").scrollIntoView({ block: "nearest" });
  }
}

function showNothing(why) {
  show(byId("detail-facts"), el("p", { class: "empty" }, why));
  showRowsOf(undefined);
}

function showFacts({ view, frontier, workers, costliest, readers, graph, sql }) {
  show(
    byId("detail-facts"),
    el("header", {}, el("h2", {}, view.name), viewPill(view)),
    standing(view),
    el(
      "dl",
      {},
      fact("Frontier", el("span", { class: "mono" }, frontier ?? (view.silent_store ? "unknown" : "none yet"))),
      fact("Computed by", workers.join(", ") || "no worker yet"),
      view.stored_rows !== undefined &&
        fact("Stored", `${counted(view.stored_rows, "different row")}, ${bytes(view.stored_bytes)} on each store`),
      view.cores !== undefined &&
        fact(
          "Cost",
          `${cpu(view.cores)} of a core, ${bytes(view.state_bytes)} of state in memory and ${bytes(view.disk_bytes)} in files`,
        ),
      costliest && fact("Costliest operator", el("span", { class: "mono" }, costliest)),
      view.fill_percent !== undefined &&
        fact("Filled", [el("progress", { max: 100, value: view.fill_percent }), ` ${view.fill_percent}%`]),
      view.replacement && fact("New definition", view.replacement),
      readers.length > 0 &&
        fact("Read by", [
          readers.slice(0, MAX_READERS).map((reader) => viewLink(reader)),
          readers.length > MAX_READERS && `and ${counted(readers.length - MAX_READERS, "other")}`,
        ]),
    ),
    el("div", { class: "graph" }, drawGraph(graph, state.sources)),
    el("pre", { class: "mono" }, sql),
  );
}

const fact = (term, content) => [el("dt", {}, term), el("dd", {}, content)];

function standing({ waiting_for, lag_ms, failing, silent_store }) {
  if (silent_store)
    return el("p", { class: "notice bad" }, "Its store doesn't answer, so nobody can say where it stands.");
  if (failing) return el("p", { class: "notice bad" }, "Its query fails. It recovers when the row is mended.");
  if (!waiting_for) return el("p", { class: "notice good present" }, "It is keeping up, and waits for nothing.");
  const filling = lag_ms === undefined;
  return el(
    "p",
    { class: `notice ${filling ? "late" : "bad"}` },
    "It waits for ",
    el("strong", {}, waiting_for),
    filling ? ". Until then, reads of it wait." : `. Its rows are exact for a real moment ${duration(lag_ms)} ago.`,
  );
}
