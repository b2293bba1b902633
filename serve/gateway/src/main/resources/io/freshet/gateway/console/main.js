// Asks the gateway for the cluster's state once a second, and hands it to each part of the page.

import { getJson, poll } from "./api.js";
import { showFreshness } from "./chart.js";
import { showDetail } from "./detail.js";
import { showExhibit } from "./exhibit.js";
import { PROMISED_MS } from "./format.js";
import { showMachinery } from "./machinery.js";
import { showSinks } from "./sinks.js";
import { showSources } from "./sources.js";
import { showLostContact, showSummary } from "./summary.js";
import { showViews } from "./views.js";

const HISTORY_MS = 300_000;

let history = [];
let gateway;
let heardAt;
let failure;
let asking = false;

// A gateway that is paused refuses nothing, so its silence is timed.
setInterval(() => {
  const age = performance.now() - heardAt;
  if ((asking || failure) && age > PROMISED_MS) showLostContact(failure, age);
}, 100);

poll(1000, async () => {
  let state;
  asking = true;
  try {
    state = await getJson("console/state", history.length > 0 ? { after: history.at(-1).at_ms } : {});
  } catch (error) {
    // A gateway that comes back may have another clock.
    history = [];
    failure = error;
    showLostContact(failure, heardAt && performance.now() - heardAt);
    return;
  } finally {
    asking = false;
  }
  heardAt = performance.now();
  failure = undefined;
  // So may another gateway behind the same address.
  if (gateway !== undefined && gateway !== state.gateway && history.length > 0) history = [];
  else history = [...history, ...state.history];
  gateway = state.gateway;
  history = history.filter((second) => second.at_ms > state.at_ms - HISTORY_MS);

  // A second in which no view had a lag is not in the history.
  const present = state.views.some((view) => view.lag_ms !== undefined) ? history.at(-1) : undefined;
  showSummary(state, present);
  showExhibit(state);
  showFreshness(history, present, state.at_ms);
  showSources(state);
  showViews(state);
  showDetail(state);
  showSinks(state);
  showMachinery(state);
});
