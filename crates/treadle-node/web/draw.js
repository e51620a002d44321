// Helpers that make elements and format values. Text only becomes text nodes, so a job's name can never become markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

// Draws a bar. `parts` are pairs of a class and a fraction of the width.
export function bar(...parts) {
  const pieces = parts.map(([className, fraction]) => {
    const piece = element("i", className);
    piece.style.width = percent(fraction);
    return piece;
  });
  return element("div", "bar", ...pieces);
}

// Replaces only the children that differ, so that text can be selected and copied from a live page.
export function show(parent, children) {
  children.forEach((child, place) => {
    const old = parent.childNodes[place];
    if (!old) parent.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.hasChildNodes() && old.cloneNode().isEqualNode(child.cloneNode())) show(old, [...child.childNodes]);
    else old.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export const sum = (items, amount) => items.reduce((total, item) => total + amount(item), 0);
export const ratio = (part, whole) => (whole > 0 ? Math.min(part / whole, 1) : 0);
export const percent = (fraction) => `${(fraction * 100).toFixed(1)}%`;
export const count = (number) => number.toLocaleString("en", { maximumFractionDigits: 1 });
export const workers = (number) => `${count(number)} worker${number === 1 ? "" : "s"}`;
export const milliseconds = (seconds) => `${count(seconds < 0.01 ? seconds * 1000 : Math.round(seconds * 1000))} ms`;

export const timeOfDay = (seconds) => new Date(seconds * 1000).toLocaleString("sv"); // As in 2030-01-31 23:59:00.

export function bytes(number) {
  const power = Math.max(0, Math.min(4, Math.floor(Math.log2(number) / 10)));
  return `${count(number / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(seconds) {
  if (seconds < 60) return `${seconds} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}
