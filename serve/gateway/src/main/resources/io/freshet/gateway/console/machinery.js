// Nodes, leases and hot keys, which only an administrator is sent.

import { byId, el, show } from "./dom.js";
import { bytes, count, cpu, duration } from "./format.js";
import { search, Table } from "./table.js";

const TONES = ["bad", "late", "good"];
const toneOf = (node) => TONES[node.usage ? 1 + node.ready : 0];
const figure = (title, width, value, format) => ({
  title,
  width,
  number: true,
  value,
  cell: (row) => format(value(row)),
});

const nodeTable = new Table(
  byId("nodes"),
  [
    {
      title: "State",
      width: 120,
      value: (node) => TONES.indexOf(toneOf(node)),
      cell: (node) => el("span", { class: `dot ${toneOf(node)}` }, stateOf(node)),
    },
    { title: "Name", width: 150, value: (node) => node.name },
    { title: "Machine", width: 150, value: (node) => node.machine },
    figure("CPU", 66, (node) => node.usage?.cores, cpu),
    figure("Heap", 84, (node) => node.usage?.heap_bytes, bytes),
    { title: "It says", value: (node) => node.detail },
  ],
  { empty: "No nodes match." },
);

const leaseTable = new Table(
  byId("leases"),
  [
    figure("Group", 70, (lease) => lease.group, String),
    { title: "Sources", value: (lease) => lease.sources.join(", ") },
    figure("Views", 64, (lease) => lease.views, count),
    figure("Rows/s", 76, (lease) => lease.rows_per_second, count),
    { title: "Held by", value: (lease) => lease.workers.join(", ") || "nobody" },
    { title: "Standing by", value: (lease) => lease.standbys.join(", ") || "nobody" },
    figure("CPU", 66, (lease) => lease.cores, cpu),
    figure("State", 80, (lease) => lease.state_bytes, bytes),
  ],
  { empty: "No lease is known of." },
);

const hotKeyTable = new Table(
  byId("hot-keys"),
  [
    { title: "Column", value: (key) => `${key.table}.${key.column}` },
    { title: "Value", width: 76, value: (key) => key.value },
    figure("Rows/s", 80, (key) => key.rows_per_second, count),
  ],
  { empty: "No key stands out.", sortBy: 2 },
);

const typed = byId("node-search");
let nodes = [];

typed.addEventListener("input", listNodes);
byId("node-map").addEventListener("click", ({ target }) => {
  if (target.dataset.node) {
    typed.value = target.dataset.node;
    listNodes();
  }
});

export function showMachinery(state) {
  byId("machinery").hidden = !state.administrator;
  nodes = state.nodes;
  listNodes();
  showMap();
  leaseTable.setRows(state.leases);
  hotKeyTable.setRows(state.hot_keys);
}

function stateOf({ usage, silent_ms, ready, leader }) {
  if (!usage) return silent_ms === undefined ? "silent" : `silent, ${duration(silent_ms)}`;
  if (!ready) return "not ready";
  return leader ? "leading" : "ready";
}

function listNodes() {
  const found = search(nodes, typed.value, (node) => `${node.name} ${node.role} ${node.machine} ${stateOf(node)}`);
  nodeTable.setRows(found);
  show(byId("node-count"), found === nodes ? count(nodes.length) : `${count(found.length)} of ${count(nodes.length)}`);
}

/** A cell for each node, so that one bad node in a thousand stands out. */
function showMap() {
  const cell = (node) =>
    el("span", {
      class: `cell ${toneOf(node)} ${node.leader ? "leader" : ""}`,
      title: node.name,
      "data-node": node.name,
    });
  show(
    byId("node-map"),
    [...Map.groupBy(nodes, (node) => node.role)].map(([role, members]) => [
      el("span", { class: "quiet" }, role === "capture" ? role : `${role}s`),
      el("div", { class: "cells", style: `--size: ${nodes.length > 200 ? 7 : 16}px` }, members.map(cell)),
    ]),
  );
}
