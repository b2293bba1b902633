// Asks the gateway for the cluster's state once a second, and hands it to each part of the page.

import { getJson, poll } from "./api.js";
import { showFreshness } from "./chart.js";
import { showDetail } from "./detail.js";
import { showExhibit } from "./exhibit.js";
import { showMachinery } from "./machinery.js";
import { showSources } from "./sources.js";
import { showLostContact, showSummary } from "./summary.js";
import { showViews } from "./views.js";

const HISTORY_MS = 300_000;

let history = [];
let gateway;

poll(1000, async () => {
  let state;
  try {
    state = await getJson("console/state", history.length > 0 ? { after: history.at(-1).at_ms } : {});
  } catch (failure) {
    // A gateway that comes back may have another clock.
    history = [];
    showLostContact(failure);
    return;
  }
  // So may another gateway behind the same address.
  if (gateway !== undefined && gateway !== state.gateway && history.length > 0) history = [];
  else history = [...history, ...state.history];
  gateway = state.gateway;
  history = history.filter((second) => second.at_ms > history.at(-1).at_ms - HISTORY_MS);

  showSummary(state, history.at(-1));
  showExhibit(state);
  showFreshness(history);
  showSources(state);
  showViews(state);
  showDetail(state);
  showMachinery(state);
});
