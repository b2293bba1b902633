import { el, show } from "./dom.js";

const ROW_HEIGHT = 30;
const SPARE_ROWS = 8;
const USUAL_WIDTH = 110;
const CELL_PADDING = 16;
/** Beside the widest padding, it has room for a dot. */
const TEXT_PADDING = 44;
const WIDEST_TEXT = 1200;
const LEAST_WRAPPED = 240;
const POINTED_AT = ":has(tbody :hover, tbody :focus)";

const ruler = document.createElement("canvas").getContext("2d");

/**
 * A sortable table that draws only the rows in sight, so that its size costs little.
 *
 * A column has a `title`, a `value` to sort by and optionally a `cell` to show, a `width` in pixels, and `number` if it
 * is aligned right and sorted from the biggest. Unknown values come last. It may have its own way to `compare` values,
 * and tell the `widthOf` a row's cell, which is then never cut short. Any other column of text is widened to fit the rows in sight,
 * unless it `wraps`: that takes the room which is left, and makes its row taller if need be.
 */
export class Table {
  #scroller;
  #columns;
  #options;
  #rows = [];
  #sort;
  #isSorted = true;

  /**
   * The options are `empty` (the text for no rows, or what gives it), `sortBy` (a column's place), `rowClass` and
   * `nameOf`. Rows that have names keep their places under the pointer or the focus, so that a click or Enter opens the one that was meant.
   * While that is not their order, no heading has an arrow.
   */
  constructor(scroller, columns, options) {
    this.#scroller = scroller;
    this.#options = options;
    this.setColumns(columns);
    scroller.addEventListener("scroll", () => this.draw());
    scroller.addEventListener("click", ({ target }) => {
      if (target.dataset.column) this.#sortBy(Number(target.dataset.column));
    });
    new ResizeObserver(() => this.draw()).observe(scroller);
  }

  setColumns(columns) {
    const place = this.#options.sortBy ?? 0;
    this.#columns = columns;
    this.#sort = { place, descending: "sortBy" in this.#options && columns[place].number };
    this.#rows = [];
  }

  setRows(rows) {
    const { nameOf } = this.#options;
    const sorted = this.#sorted(rows);
    if (nameOf && this.#rows.length > 0 && this.#scroller.matches(POINTED_AT)) {
      const places = new Map(this.#rows.map((row, place) => [nameOf(row), place]));
      const placeOf = (row) => places.get(nameOf(row)) ?? places.size;
      this.#rows = sorted.toSorted((a, b) => placeOf(a) - placeOf(b));
    } else {
      this.#rows = sorted;
    }
    this.#isSorted = this.#rows.every((row, place) => row === sorted[place]);
    this.draw();
  }

  #sorted(rows) {
    const { value, compare = comparePlainly } = this.#columns[this.#sort.place] ?? { value: () => 0 };
    const sign = this.#sort.descending ? -1 : 1;
    return rows
      .map((row) => ({ row, key: value(row) }))
      .sort((a, b) =>
        a.key === undefined || b.key === undefined
          ? (a.key === undefined) - (b.key === undefined)
          : sign * compare(a.key, b.key),
      )
      .map(({ row }) => row);
  }

  draw() {
    const { scrollTop, clientHeight } = this.#scroller;
    const size = Math.ceil(clientHeight / ROW_HEIGHT) + 2 * SPARE_ROWS;
    const first = Math.max(Math.min(Math.floor(scrollTop / ROW_HEIGHT) - SPARE_ROWS, this.#rows.length - size), 0);
    const inSight = this.#rows.slice(first, first + size);
    const lines = inSight.map((row) => this.#line(row));
    ruler.font = `${getComputedStyle(this.#scroller).fontSize} ${getComputedStyle(this.#scroller).fontFamily}`;
    const widths = this.#columns.map(({ width, widthOf, number, wraps }, place) => {
      let needed = 0;
      if (widthOf) needed = Math.max(0, ...inSight.map(widthOf)) + CELL_PADDING;
      else if (!number && !wraps) needed = Math.max(0, ...lines.map((line) => textWidth(line.children[place])));
      return needed > (width ?? USUAL_WIDTH) ? needed : width;
    });
    const width = this.#columns.reduce(
      (sum, { wraps }, place) => sum + (widths[place] ?? (wraps ? LEAST_WRAPPED : USUAL_WIDTH)),
      0,
    );
    const { empty } = this.#options;
    const focused = this.#scroller.querySelector("a:focus");
    const target = focused?.href;
    show(
      this.#scroller,
      el(
        "table",
        { "aria-rowcount": this.#rows.length + 1, style: `min-width: ${width}px` },
        el(
          "thead",
          {},
          el(
            "tr",
            {},
            this.#columns.map((column, place) => this.#heading(column, widths[place], place)),
          ),
        ),
        el("tbody", {}, spacer(first), lines, spacer(this.#rows.length - first - inSight.length)),
      ),
      this.#rows.length === 0 && el("p", { class: "empty" }, typeof empty === "function" ? empty() : empty),
    );
    // Lines are reused for other rows, so the focus has to follow its own.
    if (focused && focused.href !== target) {
      focused.blur();
      [...this.#scroller.querySelectorAll("a")].find((link) => link.href === target)?.focus({ preventScroll: true });
    }
  }

  #sortBy(place) {
    const descending = place === this.#sort.place ? !this.#sort.descending : this.#columns[place].number;
    this.#sort = { place, descending };
    this.#scroller.scrollTop = 0;
    this.#rows = this.#sorted(this.#rows);
    this.#isSorted = true;
    this.draw();
  }

  #heading({ title, number }, width, place) {
    const order = this.#isSorted && place === this.#sort.place && (this.#sort.descending ? "descending" : "ascending");
    return el(
      "th",
      { class: number && "number", style: width && `width: ${width}px`, "aria-sort": order },
      el("button", { type: "button", "data-column": place }, title),
    );
  }

  #line(row) {
    const cells = this.#columns.map(({ value, cell = value, number, wraps }) => {
      const made = el("td", { class: number ? "number" : wraps && "wraps" }, cell(row));
      if (!number) made.title = made.textContent;
      return made;
    });
    return el("tr", { class: `line ${this.#options.rowClass?.(row) || ""}` }, cells);
  }
}

const spacer = (rows) => el("tr", { class: "spacer", style: `height: ${rows * ROW_HEIGHT}px` }, el("td", {}));

const textWidth = ({ textContent }) =>
  Math.min(Math.ceil(ruler.measureText(textContent.slice(0, WIDEST_TEXT)).width) + TEXT_PADDING, WIDEST_TEXT);

function comparePlainly(a, b) {
  if (a < b) return -1;
  return a > b ? 1 : 0;
}

/** Keeps the rows whose text has every word that was typed. */
export function search(rows, typed, textOf) {
  const words = typed.toLowerCase().split(/\s+/).filter(Boolean);
  if (words.length === 0) return rows;
  return rows.filter((row) => {
    const text = textOf(row).toLowerCase();
    return words.every((word) => text.includes(word));
  });
}
