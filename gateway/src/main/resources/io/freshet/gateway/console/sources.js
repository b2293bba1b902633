// Each source's head, and how far its replicas trail it.

import { byId, el, show } from "./dom.js";
import { count, lagPill } from "./format.js";

export function showSources({ sources }) {
  show(byId("sources"), sources.map(source), sources.length === 0 && el("p", { class: "empty" }, "No sources."));
}

const silent = () => el("span", { class: "pill bad" }, "silent");

const source = ({ name, head, rate, reachable, replicas }) =>
  el(
    "div",
    { class: "source" },
    el("strong", { class: `dot clipped ${reachable ? "good" : "bad"}` }, name),
    el("strong", { title: "Its head" }, count(head)),
    el("span", { class: "quiet", title: "Positions a second" }, reachable ? `+${count(rate)}/s` : silent()),
    replicas.map(({ node, replayed, lag_ms }) => [
      el("span", { class: "replica quiet clipped" }, node),
      el("span", { class: "quiet", title: "Replayed, when it last reported" }, count(replayed)),
      el("span", {}, lag_ms === undefined ? silent() : lagPill(lag_ms)),
    ]),
  );
