// A view's inputs, drawn in columns from the sources on the left to the view on the right.

import { svg } from "./dom.js";
import { viewHash } from "./format.js";

const BOX_HEIGHT = 24;
const ROW_HEIGHT = 32;
const COLUMN_GAP = 34;
const LETTER_WIDTH = 6.6;
const MAX_LETTERS = 28;

/** Each vertex comes after its inputs. A source that isn't heard is marked. */
export function drawGraph(vertices, sources) {
  const boxes = [];
  for (const vertex of vertices) {
    const inputs = vertex.inputs.map((place) => boxes[place]);
    const label = vertex.name.length > MAX_LETTERS ? `${vertex.name.slice(0, MAX_LETTERS - 1)}…` : vertex.name;
    boxes.push({ ...vertex, inputs, label, depth: Math.max(-1, ...inputs.map((input) => input.depth)) + 1 });
  }
  const { width, height } = arrange(boxes);
  const silent = new Set(sources.filter((source) => !source.reachable).map((source) => source.name));
  return svg(
    "svg",
    { width, height, role: "group", "aria-label": "The view's inputs" },
    boxes.map((box) => box.inputs.map((input) => edge(input, box))),
    boxes.map((box) => drawBox(box, silent)),
  );
}

/** Places each box beside the middle of its inputs, as far as the boxes above it allow, so that few edges cross. */
function arrange(boxes) {
  const columns = [...Map.groupBy(boxes, (box) => box.depth)].sort((a, b) => a[0] - b[0]).map(([, column]) => column);
  const tallest = Math.max(...columns.map((column) => column.length));
  const middle = (box) => box.inputs.reduce((sum, input) => sum + input.y, 0) / (box.inputs.length || 1);
  let x = 1;
  for (const column of columns) {
    const width = Math.max(...column.map((box) => box.label.length)) * LETTER_WIDTH + 20;
    let free = 1 + (column[0].depth === 0 ? ((tallest - column.length) * ROW_HEIGHT) / 2 : 0);
    for (const box of column.sort((a, b) => middle(a) - middle(b))) {
      Object.assign(box, {
        x,
        width,
        y: Math.max(free, Math.min(middle(box), 1 + (tallest - column.length + column.indexOf(box)) * ROW_HEIGHT)),
      });
      free = box.y + ROW_HEIGHT;
    }
    x += width + COLUMN_GAP;
  }
  return { width: x - COLUMN_GAP + 1, height: Math.max(...boxes.map((box) => box.y)) + BOX_HEIGHT + 1 };
}

/** It runs level until the last gap, where it bends. */
function edge(from, to) {
  const [fromY, toY] = [from.y + BOX_HEIGHT / 2, to.y + BOX_HEIGHT / 2];
  const bend = to.x - COLUMN_GAP / 2;
  return svg("path", {
    d: `M${from.x + from.width} ${fromY}H${to.x - COLUMN_GAP}C${bend} ${fromY} ${bend} ${toY} ${to.x} ${toY}`,
  });
}

function drawBox({ kind, name, label, x, y, width }, silent) {
  const tone = { source: silent.has(name) ? "bad" : "good", table: "unknown", view: "accent" }[kind];
  return svg(
    "a",
    { class: tone, href: kind === "view" && viewHash(name) },
    svg("title", {}, `${kind} ${name}`),
    svg("rect", { x, y, width, height: BOX_HEIGHT, rx: kind === "source" ? BOX_HEIGHT / 2 : 5 }),
    svg("text", { x: x + width / 2, y: y + 16 }, label),
  );
}
