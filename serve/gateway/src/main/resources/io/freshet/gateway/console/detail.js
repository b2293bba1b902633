// The picked view: what it waits for, its frontier, its inputs and its SQL. The address's fragment names it.

import { getJson, Refusal } from "./api.js";
import { byId, el, show } from "./dom.js";
import { bytes, counted, cpu, duration, viewLink, viewPill } from "./format.js";
import { drawGraph } from "./graph.js";
import { showRowsOf } from "./rows.js";

const MAX_READERS = 12;

let state = { views: [], sources: [] };
let asking = false;

export const pickedView = () => new URLSearchParams(location.hash.slice(1)).get("view");

addEventListener("hashchange", async () => {
  await refresh();
  byId("detail").scrollIntoView({ block: "nearest" });
});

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
}

function showNothing(why) {
  show(byId("detail-facts"), el("p", { class: "empty" }, why));
  showRowsOf(undefined);
}

function showFacts({ view, frontier, workers, readers, graph, sql }) {
  show(
    byId("detail-facts"),
    el("header", {}, el("h2", {}, view.name), viewPill(view)),
    standing(view),
    el(
      "dl",
      {},
      fact("Frontier", el("span", { class: "mono" }, frontier ?? "none yet")),
      fact("Computed by", workers.join(", ") || "no worker yet"),
      view.cores !== undefined && fact("Cost", `${cpu(view.cores)} of a core, and ${bytes(view.state_bytes)} of state`),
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

function standing({ waiting_for, lag_ms, failing }) {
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
