// Freshness over time: the median and the worst lag on a log scale, and below them a strip for each set of sources.

import { byId, el, show, svg } from "./dom.js";
import { duration, lagTone, PROMISED_MS } from "./format.js";

const PLOT_HEIGHT = 130;
const STRIP_HEIGHT = 15;
const MAX_STRIPS = 9;
const LEFT = 176;
const MAX_LABEL = 30;
const LEAST_MS = 5;
const SHORTEST_SPAN_MS = 60_000;

/** Samples further apart than this have a gap between them. */
const GAP_MS = 3000;

const chart = byId("chart");
let history = [];
let latest;
let now = 0;
let pointerX;

chart.addEventListener("pointermove", (event) => point(event.clientX - chart.getBoundingClientRect().left));
chart.addEventListener("pointerleave", () => point(undefined));

function point(x) {
  pointerX = x;
  showFreshness(history, latest, now);
}

/** The last of the `seconds` may be long before `atMs`, if no view has had a lag since. */
export function showFreshness(seconds, present, atMs) {
  now = atMs;
  history = seconds;
  latest = present;
  const scale = scales();
  const sets = sourceSets();
  const bottom = PLOT_HEIGHT + 8 + sets.length * STRIP_HEIGHT;
  const pointed = pointerX >= LEFT ? history.find((second) => scale.x(second.at_ms) >= pointerX) : undefined;
  chart.setAttribute("height", bottom + 16);
  show(
    chart,
    lagAxis(scale),
    timeAxis(scale, bottom + 13),
    svg("path", { class: "curve late", d: curve(scale, "worst_ms") }),
    svg("path", { class: "curve accent", d: curve(scale, "median_ms") }),
    sets.map((set, place) => strip(scale, set, PLOT_HEIGHT + 8 + place * STRIP_HEIGHT)),
    pointed && svg("path", { class: "cursor", d: `M${scale.x(pointed.at_ms)} 0V${bottom}` }),
  );
  const read = pointed ?? latest;
  show(
    byId("legend"),
    el("span", { class: "present" }, pointed ? `${Math.round((now - pointed.at_ms) / 1000)} s ago` : "now"),
    el("span", { class: "dot accent" }, `median ${duration(read?.median_ms)}`),
    el("span", { class: "dot late" }, `worst ${duration(read?.worst_ms)}`),
  );
}

function scales() {
  const right = chart.clientWidth;

  const span = Math.max(now - (history[0]?.at_ms ?? now), SHORTEST_SPAN_MS);
  const most = 1.5 * Math.max(PROMISED_MS, ...history.map((second) => second.worst_ms));
  return {
    span,
    most,
    right,
    x: (at) => Math.max(right - ((now - at) / span) * (right - LEFT), LEFT),
    y: (ms) => PLOT_HEIGHT * (1 - Math.log(Math.max(ms, LEAST_MS) / LEAST_MS) / Math.log(most / LEAST_MS)),
  };
}

const label = (x, y, text, anchor = "end") => svg("text", { x, y, "text-anchor": anchor }, text);

function lagAxis({ y, most, right }) {
  const marks = [10, 100, 1000, 10_000, 120_000, 7_200_000].filter((ms) => ms <= most);
  return [
    marks.map((ms) => [
      svg("path", { class: "rule", d: `M${LEFT} ${y(ms)}H${right}` }),
      label(LEFT - 8, y(ms) + 4, duration(ms).replace(".0", "")),
    ]),
    svg("path", { class: "promise", d: `M${LEFT} ${y(PROMISED_MS)}H${right}` }),
    label(LEFT + 2, y(PROMISED_MS) - 4, "promised: 2 s", "start"),
  ];
}

function timeAxis({ x, span, right }, y) {
  const step = span > 2 * SHORTEST_SPAN_MS ? 60_000 : 20_000;
  const marks = Array.from({ length: Math.floor(span / step) }, (_, i) => (i + 1) * step);
  const present = label(right, y, "now");
  present.classList.add("present");
  return [
    present,
    marks.map((ago) => label(x(now - ago), y, ago % 60_000 ? `−${ago / 1000} s` : `−${ago / 60_000} min`, "middle")),
  ];
}

const follows = (place) => place > 0 && history[place].at_ms - history[place - 1].at_ms < GAP_MS;

const curve = ({ x, y }, figure) =>
  history
    .map(
      (second, place) => `${follows(place) ? "L" : "M"}${x(second.at_ms).toFixed(1)} ${y(second[figure]).toFixed(1)}`,
    )
    .join("");

/** If there are too many, those that have been furthest behind. */
function sourceSets() {
  const worst = new Map();
  for (const second of history) {
    for (const [set, ms] of Object.entries(second.worst_ms_by_sources)) {
      worst.set(set, Math.max(worst.get(set) ?? 0, ms));
    }
  }
  return [...worst.keys()]
    .sort((a, b) => worst.get(b) - worst.get(a))
    .slice(0, MAX_STRIPS)
    .sort();
}

function strip({ x, right }, set, top) {
  const box = (from, to) => `M${from.toFixed(1)} ${top}H${to.toFixed(1)}v${STRIP_HEIGHT - 3}H${from.toFixed(1)}z`;
  const shapes = { good: "", late: "", bad: "", unknown: "" };
  history.forEach((second, place) => {
    if (follows(place)) {
      shapes[lagTone(second.worst_ms_by_sources[set])] += box(x(history[place - 1].at_ms), x(second.at_ms));
    }
  });
  const name = set || "no source";
  return svg(
    "g",
    {},
    svg("title", {}, `The worst lag of the views over ${name}`),
    label(LEFT - 8, top + 10, name.length > MAX_LABEL ? `${name.slice(0, MAX_LABEL - 1)}…` : name),
    svg("path", { class: "track", d: box(LEFT, right) }),
    ["good", "late", "bad"].map((tone) => svg("path", { class: `strip ${tone}`, d: shapes[tone] })),
  );
}
