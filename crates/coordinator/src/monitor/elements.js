// Builds and updates elements. Every value from the cluster enters the page as a text node, never as markup.

export function getElement(id) {
  return document.getElementById(id);
}

// `properties.key` identifies an element among its siblings across updates.
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Replaces only the characters that differ, so that a selection in the rest stays.
function updateText(node, text) {
  const limit = Math.min(node.length, text.length);
  let [prefixLength, suffixLength] = [0, 0];
  while (prefixLength < limit && node.data[prefixLength] === text[prefixLength]) prefixLength++;
  while (prefixLength + suffixLength < limit && node.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) {
    suffixLength++;
  }
  const replacement = text.slice(prefixLength, text.length - suffixLength);
  node.replaceData(prefixLength, node.length - prefixLength - suffixLength, replacement);
}

function updateNode(node, expected) {
  if (node.isEqualNode(expected)) return;
  if (node.nodeType === Node.TEXT_NODE) return updateText(node, expected.data);
  for (const name of ["className", "title", "value"]) {
    if (node[name] !== expected[name]) node[name] = expected[name];
  }
  if (node.style.cssText !== expected.style.cssText) node.style = expected.style.cssText;
  updateChildren(node, [...expected.childNodes]);
}

function updateChildren(parent, expectedNodes) {
  const keys = new Set(expectedNodes.map((node) => node.key));
  [...parent.childNodes].filter((node) => !keys.has(node.key)).forEach((node) => node.remove());
  let current = parent.firstChild;
  for (const expected of expectedNodes) {
    if (current?.nodeName === expected.nodeName && current.key === expected.key) {
      updateNode(current, expected);
      current = current.nextSibling;
    } else {
      parent.insertBefore(expected, current);
    }
  }
  while (current?.nextSibling) current.nextSibling.remove();
  current?.remove();
}

// Changes the existing nodes in place, which keeps selected text, tooltips and expanded details.
export function setContent(id, children) {
  const nodes = children.map((child) => (child instanceof Node ? child : new Text(child)));
  updateChildren(getElement(id), nodes);
}

export function setText(id, text) {
  setContent(id, [text]);
}

// The first cell of each row is its key. A narrow page shows each cell's label instead of the headings.
export function fillTable(id, headings, rows) {
  const createRow = (tag, cells) => {
    const row = createElement("tr", { key: `${tag} ${cells[0]}` });
    cells.forEach((cell, index) => {
      const element = row.appendChild(createElement(tag, {}, cell));
      element.dataset.label = headings[index];
      element.className = element.textContent ? "" : "blank";
    });
    return row;
  };
  setContent(id, [createRow("th", rows.length ? headings : ["None"]), ...rows.map((cells) => createRow("td", cells))]);
}
