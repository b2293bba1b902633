// Builds the page from nodes and text alone. Nothing is ever parsed as markup, so users' names and values stay text.

const SVG = "http://www.w3.org/2000/svg";

export const byId = (id) => document.getElementById(id);

/** An element. An attribute or a child that is null, undefined or false is left out. Arrays of children are spread. */
export const el = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) => fill(document.createElementNS(SVG, tag), attributes, children);

/** Gives a parent these children, keeping the nodes that it has where it can, and with them focus and selection. */
export function show(parent, ...children) {
  morphChildren(parent, fill(document.createDocumentFragment(), {}, children));
}

const isGiven = (value) => value !== null && value !== undefined && value !== false;

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (isGiven(value)) setAttribute(node, name, value);
  }
  node.append(...children.flat(3).filter(isGiven));
  return node;
}

// The security policy forbids the style attribute, but not the style object.
function setAttribute(node, name, value) {
  if (name === "style") node.style.cssText = value;
  else node.setAttribute(name, value);
}

function morphChildren(parent, model) {
  const wanted = [...model.childNodes];
  let present = parent.firstChild;
  for (const child of wanted) {
    const next = present?.nextSibling;
    if (!present) parent.append(child);
    else if (present.nodeName !== child.nodeName) present.replaceWith(child);
    else morph(present, child);
    present = next;
  }
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function morph(node, model) {
  if (node.isEqualNode(model)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = model.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!model.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    if (node.getAttribute(name) !== value) setAttribute(node, name, value);
  }
  morphChildren(node, model);
}
