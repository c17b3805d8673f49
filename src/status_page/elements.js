// Builds and updates elements. Text reaches the page only as text nodes and property values, never
// as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat());
  return element;
}

function updateNode(current, updated) {
  if (current.isEqualNode(updated)) return;
  if (current.nodeName !== updated.nodeName) return current.replaceWith(updated);
  if (current.nodeType === Node.TEXT_NODE) return current.replaceData(0, current.length, updated.data);
  for (const name of current.getAttributeNames()) {
    if (!updated.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of updated.attributes) current.setAttribute(name, value);
  updateChildren(current, [...updated.childNodes]);
}

function updateChildren(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (current) updateNode(current, child);
    else parent.append(child);
  });
}

// Like replaceChildren, but keeps each node that has not changed, and with it a text selection.
export function setContent(id, ...children) {
  updateChildren(getElement(id), [...createElement("div", {}, ...children).childNodes]);
}

// columns maps each heading to a function from a row to the cell's content.
export function renderTable(id, rows, columns) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  setContent(
    id,
    createRow("th", Object.keys(columns)),
    rows.map((row) => createRow("td", Object.values(columns).map((getCell) => getCell(row)))),
  );
}

// severity is "critical", "warning", or false for a good state.
export function markSeverity(text, severity) {
  return createElement("span", { className: severity || "" }, text);
}
