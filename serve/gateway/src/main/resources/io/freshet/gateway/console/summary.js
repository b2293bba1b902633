// The verdict at the top, the headline figures, and what stalled views wait for.

import { Refusal } from "./api.js";
import { byId, el, show } from "./dom.js";
import { count, counted, duration, isFilling, lagTone, viewLink } from "./format.js";

const MAX_REASONS = 4;

export function showSummary(state, lags) {
  const waiting = state.views.filter((view) => view.waiting_for);
  const running = state.sinks.filter((sink) => !sink.stopped);
  const lateSinks = running.filter((sink) => sink.waiting_for);
  const up = state.nodes.filter((node) => node.usage);
  const cores = up.reduce((sum, node) => sum + node.usage.cores, 0);
  document.body.classList.remove("out-of-date");
  showVerdict(...verdict(state, waiting, lateSinks, state.nodes.length - up.length));
  show(byId("session"), `${state.user} on ${state.gateway}`);
  show(
    byId("summary"),
    lagTile("Median lag", lags?.median_ms),
    lagTile("Worst lag", lags?.worst_ms),
    shareTile("Views keeping up", state.views.length - waiting.length, state.views.length),
    shareTile("Sources heard", state.sources.filter((source) => source.reachable).length, state.sources.length),
    running.length > 0 && shareTile("Sinks keeping up", running.length - lateSinks.length, running.length),
    state.administrator && shareTile("Nodes heard", up.length, state.nodes.length),
    state.administrator && tile("Cores in use", false, cores.toFixed(1)),
  );
  showReasons(waiting);
}

/** `ageMs` is how old the figures on the page are, if it has any. */
export function showLostContact(failure, ageMs) {
  document.body.classList.add("out-of-date");
  const why = failure instanceof Refusal ? failure.message : "The gateway doesn't answer. Trying again";
  showVerdict("bad", ageMs === undefined ? why : `${why}. These figures are ${Math.floor(ageMs / 1000)} s old`);
  show(byId("summary"), lagTile("Median lag"), lagTile("Worst lag"));
}

function verdict(state, waiting, lateSinks, silent) {
  if (!state.controller_reachable) return ["bad", "This gateway can't reach the controller"];
  const unheard = waiting.filter((view) => view.silent_store).length;
  if (unheard > 0) return ["bad", `The stores of ${counted(unheard, "view")} don't answer`];
  const failing = waiting.filter((view) => view.failing);
  if (failing.length > 0 && failing.length === waiting.length) {
    return ["bad", `${counted(failing.length, "view")} failing`];
  }
  if (waiting.length > 0) {
    const stalled = waiting.some((view) => view.lag_ms !== undefined);
    return [stalled ? "bad" : "late", `${counted(waiting.length, "view")} waiting`];
  }
  if (lateSinks.length > 0) return ["bad", `${counted(lateSinks.length, "sink")} waiting`];
  const views = state.views.length > 0 ? "All views are fresh" : "No views yet";
  return silent > 0 ? ["late", `${views}, with ${counted(silent, "node")} silent`] : ["good", views];
}

function showVerdict(tone, text) {
  byId("verdict").className = `pill dot ${tone}`;
  show(byId("verdict"), text);
  document.title = tone === "good" ? "Freshet" : `${text} · Freshet`;
}

/** Reasons that differ only in a position are one reason. */
const withoutFigures = (view) => view.waiting_for.replace(/ \d+/g, "");

function showReasons(waiting) {
  const reasons = [...Map.groupBy(waiting, withoutFigures).values()].sort((a, b) => b.length - a.length);
  show(
    byId("stalls"),
    reasons
      .slice(0, MAX_REASONS)
      .map((views) =>
        el(
          "li",
          { class: `notice ${isFilling(views[0]) ? "late" : "bad"}` },
          viewLink(views[0].name),
          views.length > 1 ? ` and ${counted(views.length - 1, "other")} wait for ` : " waits for ",
          el("strong", {}, views[0].waiting_for),
        ),
      ),
    reasons.length > MAX_REASONS &&
      el("li", { class: "quiet" }, `and ${counted(reasons.length - MAX_REASONS, "other reason")}`),
  );
}

const tile = (label, tone, ...value) =>
  el("p", { class: `card tile ${tone || ""}` }, el("span", { class: "quiet" }, label), el("strong", {}, value));

const lagTile = (label, ms) => tile(label, lagTone(ms) !== "good" && lagTone(ms), duration(ms));

const shareTile = (label, part, whole) =>
  tile(label, part < whole && "bad", count(part), el("small", {}, ` of ${count(whole)}`));
