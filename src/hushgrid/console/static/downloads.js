// Downloads: the intervals that are shown, for a spreadsheet, and the whole ledger.

import { byId, element, localTime, offsetS, offsetText, showFailure } from "./text.js";

const TIMES = ["gate_closed_at", "committed_at"];

// A spreadsheet would take text that begins with one of these signs for a formula.
const quoted = (text) => `"${text.replace(/^[=+\-@\t\r]/, "'$&").replaceAll('"', '""')}"`;

// A spreadsheet reads a time with an offset as text, so only those near a change of the clocks have one.
function timeCell(at) {
  const mayRepeat = offsetS(at - 3600) !== offsetS(at + 3600);
  return localTime(at).slice(0, 19).replace("T", " ") + (mayRepeat ? offsetText(at) : "");
}

function cell(name, value) {
  if (TIMES.includes(name)) return timeCell(value);
  return typeof value === "string" ? quoted(value) : (value ?? "");
}

export function downloadRows(rows) {
  const names = [...new Set(["interval", ...TIMES, ...Object.keys(rows[0])])];
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const titles = names.map((name) => (TIMES.includes(name) ? `${name} (${zone})` : name));
  const lines = [titles, ...rows.map((row) => names.map((name) => cell(name, row[name])))];
  const href = URL.createObjectURL(new Blob(lines.map((line) => `${line.join(",")}\r\n`), { type: "text/csv" }));
  Object.assign(element("a", ""), { href, download: `intervals-${rows[0].interval}-${rows.at(-1).interval}.csv` }).click();
  URL.revokeObjectURL(href);
}

for (const link of byId("whole-ledger").querySelectorAll("a")) {
  link.addEventListener("click", (event) => {
    if (!document.body.matches(".cut-off, .no-ledger")) return;
    event.preventDefault();
    showFailure("The ledger was not downloaded.", new Error("It can't be reached from here just now."));
  });
}
