// Updates the status page in place, so that scroll offsets, focus and selection stay.
"use strict";

const REFRESH_MILLISECONDS = 10000;
const TIMEOUT_MILLISECONDS = 15000;

/** Makes `node` equal to `source`. Children are matched by `id`, or else by order. */
function updateNode(node, source) {
  if (node.nodeType !== Node.ELEMENT_NODE) {
    if (node.nodeValue !== source.nodeValue) node.nodeValue = source.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) node.setAttribute(name, value);
  const getKey = (child) => `${child.nodeName}#${child.id}`;
  const unmatched = Map.groupBy(node.childNodes, getKey);
  const children = [...source.childNodes].map((child) => {
    const match = unmatched.get(getKey(child))?.shift();
    if (match) updateNode(match, child);
    return match ?? child;
  });
  for (const child of [...unmatched.values()].flat()) child.remove();
  children.forEach((child, index) => {
    if (node.childNodes[index] !== child) node.insertBefore(child, node.childNodes[index] ?? null);
  });
}

async function refreshPage() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    if (!response.ok || !page.getElementById("verdict")) throw new Error("the response is not a status page");
    const focusedElement = document.activeElement;
    updateNode(document.body, page.body);
    // An element loses the focus when its row moves.
    focusedElement?.focus({ preventScroll: true });
    document.title = page.title;
  } catch {
    document.body.classList.add("stale");
    document.title = "Out of date · splitkey status";
  }
}

function scheduleRefresh() {
  setTimeout(() => refreshPage().then(scheduleRefresh), REFRESH_MILLISECONDS);
}

scheduleRefresh();
