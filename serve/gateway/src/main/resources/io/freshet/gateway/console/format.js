// Figures and states in words. An unknown figure is a dash.

import { el } from "./dom.js";

/** Views promise to be no further behind than this. */
export const PROMISED_MS = 2000;
const LATE_MS = 500;

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const known = (format) => (value) => (value === undefined ? "–" : format(value));

export const count = known((value) => WHOLE.format(value));

export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const duration = known((ms) => {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 100_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 6_000_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
});

export const bytes = known((value) => {
  const power = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), 4);
  const scaled = value / 1000 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 10 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
});

/** Cores as a percentage of one. */
export const cpu = known((cores) => `${(cores * 100).toFixed(cores < 0.01 ? 2 : cores < 0.1 ? 1 : 0)}%`);

/** The class that colours a lag. */
export function lagTone(ms) {
  if (ms === undefined) return "unknown";
  if (ms > PROMISED_MS) return "bad";
  return ms > LATE_MS ? "late" : "good";
}

export const lagPill = (ms) => el("span", { class: `pill ${lagTone(ms)}` }, duration(ms));

export const isFilling = (view) => view.lag_ms === undefined && !view.silent_store;

/** A view's lag, unless its query fails: then nobody can read it, however recent its frontier. */
export const viewPill = (view) => (view.failing ? el("span", { class: "pill bad" }, "fails") : lagPill(view.lag_ms));

export const viewHash = (name) => `#${new URLSearchParams({ view: name })}`;

export const viewLink = (name, text = name) => el("a", { href: viewHash(name), title: name }, text);
