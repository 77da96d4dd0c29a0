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

const WORDS = [
  [/`?\bcap_kw\b`?/g, "the cap"],
  [/`?\bshed_kw\b`?/g, "the power to shed"],
  [/`?\bguard_kw\b`?/g, "the guard"],
  [/`?\btarget_kw\b`?/g, "the target"],
  [/`?\bexport_limit_kw\b`?/g, "the export limit"],
  [/`?\blimit_kw\b`?/g, "the limit"],
  [/`?\bramp_kw\b`?/g, "the ramp limit"],
  [/`?\b(peak|ramp)_price\b`?/g, "the $1 price"],
  [/\bimport_kw\b(\[\d+\])?/g, "the import"],
  [/\bup_price\b/g, "the price if over"],
  [/\bdown_price\b/g, "the price if under"],
  [/\bstarts_at\b/g, "the start"],
  [/\bends_at\b/g, "the end"],
  [/: Input should be (?:a valid )?date[^;]*/g, " is not a time that can be used"],
  [/: Input should be less than or equal to (-?[\d.]+)/g, (_, most) => ` must be at most ${number(Number(most))}`],
  [/: Input should be greater than or equal to (-?[\d.]+)/g, (_, least) => ` must be at least ${number(Number(least))}`],
  [/: Input should be greater than/g, " must be above"],
  [/: Input should be a valid/g, " must be a"],
  [/: (?:Input should|must) /g, " must "],
];

// The API names a field by its key. A file's columns have those very names, so its refusals stay as they are.
export function inPlainWords(refusal) {
  if (refusal.startsWith("The file")) return refusal;
  const plain = WORDS.reduce((text, [key, words]) => text.replace(key, words), refusal);
  return plain.replace(/^the /, "The ");
}

// Says at the foot of the screen what was not done and why, until that is dismissed.
export function showFailure(what, error) {
  const words = element("span", "", element("b", "", `${what} `), inPlainWords(error.message));
  byId("outcome").replaceChildren(words, button("Dismiss", () => byId("outcome").replaceChildren()));
}

export const number = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });

export const powerUnit = (kw) => (Math.abs(kw) >= 1000 ? { name: "MW", kw: 1000 } : { name: "kW", kw: 1 });

// In MW it has up to four digits, so that it can be held against a limit.
export function power(kw) {
  if (powerUnit(kw).name === "kW") return `${number(kw + 0, 1)} kW`;
  return `${Number((kw / 1000).toPrecision(4)).toLocaleString("en", { minimumFractionDigits: 1 })} MW`;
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
