// Fetches the page again while it is in view, and says so plainly when that fails: an old
// "connected" must never pass for a current one.

const INTERVAL_MS = 2000;
const PATIENCE_MS = 15000;

async function fetchPage() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(PATIENCE_MS) });
  const text = await response.text();
  if (!response.ok) throw new Error(text);
  return new DOMParser().parseFromString(text, "text/html");
}

// Only what has changed is replaced, so the rest keeps its scrolling and its tooltips. The copies
// also stay while a URI is selected in them.
function show(page) {
  document.title = page.title;
  const [main, fresh] = [document, page].map((either) => either.querySelector("main"));
  const ids = (parent) => [...parent.children].map((child) => child.id).join();
  if (ids(main) !== ids(fresh)) return main.replaceWith(fresh);
  const selection = getSelection();
  [...fresh.children].forEach((part, at) => {
    const old = main.children[at];
    const isHeld = old.id === "copies" && !selection.isCollapsed && old.contains(selection.anchorNode);
    if (!isHeld && !old.isEqualNode(part)) old.replaceWith(part);
  });
}

async function refresh() {
  const warning = document.getElementById("stale");
  try {
    if (!document.hidden) {
      show(await fetchPage());
      warning.hidden = true;
    }
  } catch (error) {
    warning.textContent = `Out of date: this page could not be refreshed (${error.message.trim()}). Still trying.`;
    warning.hidden = false;
  }
  setTimeout(refresh, INTERVAL_MS);
}

setTimeout(refresh, INTERVAL_MS);
