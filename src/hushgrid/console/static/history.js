// Which stretch of history the charts show, and fetching it. Pages that are complete are fetched once.

import { get } from "./api.js";
import { drawHistory } from "./charts.js";
import { byId, dated, element, fill, localTime, number, row } from "./text.js";

const PAGE = 288;
const USUAL_PERIOD_S = 300; // the buttons are named for it
const PAGES_KEPT = 40;
const LONGEST = 7 * PAGE;
const pages = new Map();
const view = { length: PAGE, end: null }; // in intervals. With no end, it follows the newest
let health, drawn;
let rows = [];

const newestEnd = () => health.newest.interval + 1;
const shownEnd = () => Math.min(view.end ?? Infinity, newestEnd());

async function page(index) {
  const found = pages.get(index) ?? (await get(`history?first=${index * PAGE}`));
  if (pages.size > PAGES_KEPT) pages.clear();
  // The newest page is never kept, and nor is one whose last clearing time may still come.
  if ((index + 1) * PAGE < health.newest.interval) pages.set(index, found);
  return found.intervals;
}

async function between(first, end) {
  const found = [];
  for (let index = Math.floor(first / PAGE); index * PAGE < end; index++) found.push(...(await page(index)));
  return found.filter(({ interval }) => first <= interval && interval < end);
}

function showStale() {
  const stale = rows.filter((each) => each.status === "stale").reverse();
  const line = (each) => row(each.interval, dated(each.gate_closed_at), element("b", "critical", each.reason), each.explanation);
  byId("stale").hidden = !stale.length;
  fill(byId("stale").querySelector("tbody"), stale.map((each) => each.hash), () => stale.map(line));
  byId("stale-note").textContent = `${stale.length} of the ${number(rows.length)} shown`;
}

function showView() {
  const [first, last] = [rows[0], rows.at(-1)];
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const times = `${dated(first.gate_closed_at)} to ${dated(last.gate_closed_at)}, ${zone}`;
  byId("shown").textContent = `${times} · intervals ${number(first.interval)} to ${number(last.interval)}`;
  byId("live").className = view.end === null ? "chosen" : "warning";
  byId("day").hidden = !health.period_s;
  byId("day").max = localTime(health.newest.gate_closed_at).slice(0, 10);
  for (const choice of document.querySelectorAll("[data-length]")) {
    if ((health.period_s ?? USUAL_PERIOD_S) !== USUAL_PERIOD_S) choice.textContent = `${choice.dataset.length} intervals`;
    choice.className = Number(choice.dataset.length) === view.length ? "chosen" : "";
  }
}

const viewKey = () => JSON.stringify([view, byId("whole-range").checked, health.newest.hash, health.newest.clearing_s]);

async function redraw() {
  const key = viewKey();
  if (key === drawn) return;
  const end = shownEnd();
  const found = await between(Math.max(0, end - view.length), end);
  if (key !== viewKey() || !found.length) return;
  rows = found;
  drawHistory(rows, health, byId("whole-range").checked, zoom);
  showStale();
  showView();
  drawn = key;
}

function look(length, end) {
  if (!health) return;
  view.length = Math.min(length, LONGEST);
  view.end = end === null || end >= newestEnd() ? null : Math.max(end, Math.min(length, newestEnd()));
  drawn = null;
  redraw().catch((error) => (byId("shown").textContent = `That history can't be read: ${error.message}`));
}

// To the stretch that was dragged over, or out again.
function zoom(from, to) {
  const inside = rows.filter((each) => from <= each.gate_closed_at && each.gate_closed_at <= to);
  if (from === undefined) look(PAGE, view.end);
  else if (inside.length > 1) look(inside.length, inside.at(-1).interval + 1);
  else look(view.length, view.end);
}

function showDay() {
  const midnight = new Date(`${byId("day").value}T00:00`) / 1000;
  const first = health.newest.interval + Math.round((midnight - health.newest.gate_closed_at) / health.period_s);
  const length = Math.min(LONGEST, Math.round(86400 / health.period_s));
  if (!Number.isNaN(first)) look(length, first + length);
}

export function showHistory(newHealth) {
  health = newHealth;
  if (health.problems.some((problem) => problem.code === "ledger_diverged")) pages.clear();
  return redraw();
}

for (const choice of document.querySelectorAll("[data-length]")) {
  choice.addEventListener("click", () => look(Number(choice.dataset.length), view.end));
}
byId("earlier").addEventListener("click", () => look(view.length, shownEnd() - view.length));
byId("later").addEventListener("click", () => look(view.length, shownEnd() + view.length));
byId("live").addEventListener("click", () => look(view.length, null));
byId("whole-range").addEventListener("change", () => look(view.length, view.end));
byId("day").addEventListener("change", showDay);
