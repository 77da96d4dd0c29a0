// Numbers, times and elements as the page writes them. What the server sends is only ever set as text.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export const number = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });

export const powerUnit = (kw) => (Math.abs(kw) >= 1000 ? { name: "MW", kw: 1000 } : { name: "kW", kw: 1 });

export function power(kw) {
  const unit = powerUnit(kw);
  return `${number(kw / unit.kw + 0, 1)} ${unit.name}`;
}

export const seconds = (value) => `${number(value, value < 10 ? 2 : 0)} s`;

export const clock = (at, timeStyle = "medium") => new Date(at * 1000).toLocaleTimeString("en-GB", { timeStyle });
