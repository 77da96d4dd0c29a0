// Numbers, times and elements as the page writes them. What the server sends is only ever set as text.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export const row = (...cells) => element("tr", "", ...cells.map((cell) => element("td", "", cell)));

export function button(text, onClick) {
  const made = element("button", "", text);
  made.addEventListener("click", onClick);
  return made;
}

// Replaces an element's children only when what they show has changed, so that a click is not lost.
const filled = new WeakMap();
export function fill(parent, shown, makeChildren) {
  const key = JSON.stringify(shown);
  if (filled.get(parent) !== key) parent.replaceChildren(...makeChildren());
  filled.set(parent, key);
}

// Says at the foot of the screen what was not done and why, until that is dismissed.
export function showFailure(what, error) {
  const words = element("span", "", element("b", "", `${what} `), error.message);
  byId("outcome").replaceChildren(words, button("Dismiss", () => byId("outcome").replaceChildren()));
}

export const number = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });

export const powerUnit = (kw) => (Math.abs(kw) >= 1000 ? { name: "MW", kw: 1000 } : { name: "kW", kw: 1 });

export function power(kw) {
  const unit = powerUnit(kw);
  return `${number(kw / unit.kw + 0, 1)} ${unit.name}`;
}

export const seconds = (value) => `${number(value, value < 10 ? 2 : 0)} s`;

export const clock = (at) => new Date(at * 1000).toLocaleTimeString("en-GB");

const DATED = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium" });
export const dated = (at) => DATED.format(at * 1000);

const HOURS = new Intl.DateTimeFormat("en-GB", { weekday: "short", day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });
export const span = (from, to) => HOURS.formatRange(1000 * from, 1000 * to);

// How far the browser's time zone is ahead of UTC at that moment.
export const offsetS = (at) => -60 * new Date(at * 1000).getTimezoneOffset();

export const offsetText = (at) => (offsetS(at) < 0 ? "-" : "+") + new Date(1000 * Math.abs(offsetS(at))).toISOString().slice(11, 16);

// In the browser's time zone, but without naming it, as the charts want their dates.
export const localTime = (at, aheadS = offsetS(at)) => new Date(1000 * (at + aheadS)).toISOString().slice(0, -1);
