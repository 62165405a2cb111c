// Builds elements. A string child always becomes a text node, so no name is ever parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Each column is `{title, render, isNumeric}`; `render` maps a row to a string or an element. */
export function createTable(columns, rows, emptyMessage) {
  if (rows.length === 0) return createElement("p", { class: "empty" }, emptyMessage);
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      columns.map((column) => createElement(tag, column.isNumeric ? { class: "numeric" } : {}, getContent(column))),
    );
  const header = createRow("th", (column) => column.title);
  const body = rows.map((row) => createRow("td", (column) => column.render(row)));
  return createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, body));
}

/** Replaces the children of an element, unless that would remove text that the user has selected. It then says so. */
export function replaceContent(id, ...children) {
  const [element, selection] = [document.getElementById(id), getSelection()];
  const isPaused = !selection.isCollapsed && element.contains(selection.anchorNode);
  element.toggleAttribute("data-paused", isPaused);
  if (!isPaused) element.replaceChildren(...children.flat());
  document.getElementById("pause-notice").hidden = !document.querySelector("[data-paused]");
}
