// Which stretch of history the charts show, and fetching it. Pages that are complete are fetched once.

import { get } from "./api.js";
import { drawHistory } from "./charts.js";
import { downloadRows } from "./downloads.js";
import { byId, dated, element, fill, localTime, number, offsetS, offsetText, row } from "./text.js";
import { noteIntervalsInView } from "./times.js";

const PAGE = 288;
const USUAL_PERIOD_S = 300; // the buttons are named for it
const SAME_TIME_S = 0.001;
const PAGES_KEPT = 40;
const LONGEST = 7 * PAGE;
const pages = new Map();
const view = { length: PAGE, end: null }; // in intervals. With no end, it follows the newest
let health, drawn, beforeZoom;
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

// The console has the newest intervals in memory, so those are asked for as they are, and not by the page.
async function between(first, end) {
  if (first >= newestEnd() - PAGE) return (await get(`history?first=${first}&limit=${end - first}`)).intervals;
  const found = [];
  for (let index = Math.floor(first / PAGE); index * PAGE < end; index++) found.push(...(await page(index)));
  return found.filter(({ interval }) => first <= interval && interval < end);
}

const chosenRows = () => between(Math.max(0, shownEnd() - view.length), shownEnd());

function showStale() {
  const stale = rows.filter((each) => each.status === "stale").reverse();
  const line = (each) => row(`interval ${number(each.interval)}`, dated(each.gate_closed_at), element("b", "critical", each.reason), each.explanation);
  byId("stale").hidden = !stale.length;
  fill(byId("stale").querySelector("tbody"), stale.map((each) => each.hash), () => stale.map(line));
  byId("stale-note").textContent = `${stale.length} of the ${number(rows.length)} shown`;
}

function showView() {
  const [first, last] = [rows[0], rows.at(-1)];
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const axes = offsetS(first.gate_closed_at) === offsetS(last.gate_closed_at) ? "" : `, charted in UTC${offsetText(last.gate_closed_at)}`;
  const times = `${dated(first.gate_closed_at)} to ${dated(last.gate_closed_at)}, ${zone}${axes}`;
  byId("shown").textContent = `${times} · intervals ${number(first.interval)} to ${number(last.interval)}`;
  byId("live").className = view.end === null ? "chosen" : "warning";
  byId("live").textContent = view.end === null ? "Live" : "Back to live";
  byId("day").hidden = !health.period_s;
  byId("day").max = localTime(health.newest.gate_closed_at).slice(0, 10);
  for (const choice of document.querySelectorAll("[data-length]")) {
    if ((health.period_s ?? USUAL_PERIOD_S) !== USUAL_PERIOD_S) choice.textContent = `${choice.dataset.length} intervals`;
    choice.className = Number(choice.dataset.length) === view.length ? "chosen" : "";
  }
}

const viewKey = () => JSON.stringify([view, Boolean(window.Plotly), byId("whole-range").checked, health.newest.hash, health.newest.clearing_s]);

const showError = (error) => (byId("shown").textContent = `That history can't be read: ${error.message}`);

async function redraw() {
  const key = viewKey();
  if (key === drawn) return;
  const found = await chosenRows();
  if (key !== viewKey() || !found.length) return;
  rows = found;
  drawHistory(rows, health, byId("whole-range").checked, zoom);
  showStale();
  noteIntervalsInView(rows);
  showView();
  drawn = key;
}

function show(length, end, day = "") {
  Object.assign(view, { length, end });
  if (byId("day").value !== day) byId("day").value = day;
  byId("shown").textContent = "Loading…";
  byId("no-day").textContent = "";
  drawn = null;
  redraw().catch(showError);
}

function look(length, end, day) {
  if (!health) return;
  beforeZoom = null;
  show(Math.min(length, LONGEST), end === null || end >= newestEnd() ? null : Math.max(end, Math.min(length, newestEnd())), day);
}

// Shows the stretch that was dragged over, which then stays put. With none, it goes back to the view before.
function zoom(from, to) {
  const inside = rows.filter((each) => from <= each.gate_closed_at && each.gate_closed_at <= to);
  if (from === undefined) return look((beforeZoom ?? view).length, (beforeZoom ?? view).end);
  if (inside.length < 2) return show(view.length, view.end);
  beforeZoom ??= { ...view };
  show(inside.length, inside.at(-1).interval + 1);
}

function showDay() {
  const { interval, gate_closed_at: newestAt } = health.newest;
  const day = byId("day").value;
  const firstFrom = (ms) => interval + Math.ceil((ms / 1000 - newestAt - SAME_TIME_S) / health.period_s);
  const noon = new Date(`${day}T12:00`);
  const [first, end] = [0, 24].map((hour) => firstFrom(new Date(noon).setHours(hour))); // a day has 23 to 25 hours
  const length = Math.min(LONGEST, end - Math.max(0, first));
  if (end > 0 && first <= interval) look(Math.min(length, newestEnd() - Math.max(0, first)), Math.max(0, first) + length, day);
  else if (!Number.isNaN(first)) {
    byId("no-day").textContent = `No record is from that day. The ledger begins on ${dated(newestAt - interval * health.period_s)}.`;
  }
}

export function showHistory(newHealth) {
  health = newHealth;
  if (health.problems.some((problem) => problem.code === "ledger_diverged")) pages.clear();
  return redraw().catch(showError);
}

for (const choice of document.querySelectorAll("[data-length]")) {
  choice.addEventListener("click", () => look(Number(choice.dataset.length), view.end));
}
byId("earlier").addEventListener("click", () => look(view.length, shownEnd() - view.length));
byId("later").addEventListener("click", () => look(view.length, shownEnd() + view.length));
byId("live").addEventListener("click", () => look(view.length, null));
byId("whole-range").addEventListener("change", () => look(view.length, view.end, byId("day").value));
byId("csv").addEventListener("click", () => health?.newest && chosenRows().then(downloadRows).catch(showError));
byId("day").addEventListener("change", showDay);
