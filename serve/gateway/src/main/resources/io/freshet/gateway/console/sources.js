// Each source's head, and how far its replicas trail it.

import { byId, el, show } from "./dom.js";
import { bytes, count, lagPill } from "./format.js";

export function showSources({ sources }) {
  show(byId("sources"), sources.map(source), sources.length === 0 && el("p", { class: "empty" }, "No sources."));
}

const silent = () => el("span", { class: "pill bad" }, "silent");

const source = ({ name, head, rate, reachable, replicas, capture }) =>
  el(
    "div",
    { class: "source" },
    el("strong", { class: `dot ${reachable && capture?.state !== "stopped" ? "good" : "bad"}` }, name),
    el("strong", { title: "Its head" }, count(head)),
    el(
      "span",
      { class: "quiet", title: "Positions a second" },
      reachable ? `+${capture?.slot_bytes === undefined ? count(rate) : bytes(rate)}/s` : silent(),
    ),
    replicas.map(({ node, replayed, lag_ms }) => [
      el("span", { class: "replica quiet" }, node),
      el("span", { class: "quiet", title: "Replayed, when it last reported" }, count(replayed)),
      el("span", {}, lag_ms === undefined ? silent() : lagPill(lag_ms)),
    ]),
    capture && captureLines(capture),
  );

const captureLines = ({ state, trouble, server, behind_bytes, slot_bytes }) => [
  el("span", { class: "replica quiet" }, server ?? (slot_bytes === undefined ? "Its upstream" : "PostgreSQL")),
  el("span", { class: "quiet" }, behind_bytes === undefined ? "–" : `${bytes(behind_bytes)} behind`),
  el("span", {}, el("span", { class: `pill ${state === "streaming" ? "good" : "late"}` }, state)),
  slot_bytes !== undefined && [
    el("span", { class: "replica quiet" }, "Log that its slot holds back"),
    el("span", { class: "quiet" }, bytes(slot_bytes)),
    el("span", {}),
  ],
  trouble && el("p", { class: "notice late" }, trouble),
];
